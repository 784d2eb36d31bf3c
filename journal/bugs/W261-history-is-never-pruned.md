# W261: the history of epochs grows until the volume does not open

## How it showed
Cuts without commits were added to the metadata of a stopped cluster, which had nine storage nodes, 12 groups and the embedded store. The build had
the `quick` profile, and the machine 32 cores and a load of about 200. Each figure is from one run.

| Cuts | The volume's value, in bytes | A start, in seconds | A switchover, in seconds |
|---|---|---|---|
| 10,000 | 164,250 | 2.3 | 0.4 |
| 50,000 | 815,776 | 5.4 | 2.1 |
| 200,000 | 3,259,238 | 90, with many claims | not tried |

Past about 1.2 million cuts a fence is larger than a link carries, so no recovery can end. Nothing is lost. A failover each day never comes near
this, but a writer that crashes and restarts every few seconds makes 50,000 in some days.

Lasting faults of links and disks were not found to do so. In 360 simulated clusters, random links were cut, disks filled and nodes switched off for
150 seconds, and none recorded more than one further cut. In three, nodes that were short of copies kept ousting each other, at intervals that
doubled to about half a minute; but a recovery that does not end records no cut. What is left is a writer that halts soon after each opening, as over
a damaged tree, and that `deploy/ledgerline@.service` starts again after a second, without limit.

## Cause
The history is [never pruned](W21-metadata-outgrew-a-request.md), and every fence and assignment carries all of it. A holder repeats its
fences ten times a second, and claimants that are so kept busy are ousted before they finish.

## Fix
The history now [keeps a thousand cuts](../forgetting-cuts.md). What follows was weighed before that.

A fence could leave the history out unless the node lacks it, which would put the limit off. But a node finds that commits were lost by holding
its own history against the one in a fence (R13), so each of those alarms would need another path. Pruning needs a rule for a disk that returns with
slices from before the oldest cut that is kept. Neither was built. The first would also leave
the limit where it is, since an assignment and the message that teaches a node the history carry all of it too.

The one pruning that needs no such rule was tried in the simulator. A cut replaced the one before it if both were at the same point, which annuls the same slices.
After two idle failovers both replicas reported lost commits, and the next recovery got no replies. Nodes compare histories by their lengths, and take two that differ in one place for a restore from
old copies (R5, R13). So any pruning needs cuts that carry their own numbers, in every message's view and on every disk, and a new rule for a fork in the part that is gone.
A mistake there would hide lost commits. This pruning would not help a writer that commits between its crashes, either.

## Cost
A disk that misses a thousand failovers is rebuilt.

## Test
`a_fence_fits_a_message_after_any_number_of_failovers`, in `crates/protocol/tests/rules/sizes.rs`, and `a_batch_stays_annulled_when_its_cut_is_forgotten`.
