# V6: a restart on three copies needs an operator (mended, and undone)

## How it showed
A zone and a node lost their disks, so commits stopped. Five seconds later everything was stopped and started again, with the lost nodes on empty folders.
Three sound copies of every group answered, each at its mark, and recovery waited for `vouch`.

## Cause
A disk that restarted unseen may have lost what it acknowledged after its last recorded mark, so a fourth reply was needed, and none could come. Nothing
recorded that there had been no such acknowledgment.

## The fix that was undone
[Local marks](../old-disks.md) are [not enough](W150-one-old-disk-that-fits-its-local-mark.md) to clear three disks. So a writer that had been stalled on three copies
for 3 s *sealed* its marks: it recorded that nothing after its recorded durable point had been acknowledged, and acknowledged nothing until it had taken that back.
Recovery then believed three repliers that had that point. This ended the wait.

But a seal can come from an old copy of the metadata, and it then lost commits that were safe before. It was narrowed twice: to groups whose silent disks were known
to be gone, and to disks that had reached their local marks. A loss remained. Take two histories, in both of which b1, c1 and c2 go away, and the writer seals.

| | Then | Recovery finds |
|---|---|---|
| A | Those three disks are destroyed, and every process is restarted. | The sealed metadata; a1, a2 and b2 as of the stall, each at its local mark; three empty folders |
| B | a1, a2 and b2 are killed, the three return, and a commit goes to them and a clone of a1. The three are destroyed, the clone is switched off, and the metadata is put back. | The same |

So a rule either waits in A or loses the commit in B. Lifting the seal on the three sealed disks before anything is acknowledged would stop B's commit, and so all commits, for as long
as two of those disks are away, though four copies answer. Believing a seal only if the store has not restarted unseen would make A wait too.

A is much the likelier. But it only waits, and `status` says for what, while B opens without a commit and says nothing. So the seal is removed, and this bug is open again.
Both runs, in `sim/tests/scenarios/doubt.rs`:

| | With the seal | Without |
|---|---|---|
| A | Opens | **Waits for `vouch`** |
| B | **Loses the commit** | Waits |

That mends the part of W150 in which one old disk was enough, and the part of [V2](V2-old-metadata-opens-the-volume.md) in which a seal stood in for the fourth reply.

## A second attempt
Sending each batch's header to more nodes was [modelled](../silent-nodes.md#headers-modelled-and-not-built). It loses commits that a silent disk still has, so it was not built.

## Cost
A restart of the writer and of one of a group's last three nodes needs `vouch`, as it did at first. So does a restart of the store that no database node watches (W142), even after a long stall.
In return a stall ends without the metadata store again. The volume's value keeps the field `sealed`, which is ignored, so that earlier builds' volumes open.

## Test
In `sim/tests/scenarios/doubt.rs`, `metadata_copied_during_a_stall_does_not_clear_a_disk_that_a_clone_has_stood_in_for` is B, and fails with the seal. So does
`a_long_stall_ends_without_the_store_when_the_nodes_return`. `a_restart_during_a_stall_loses_nothing_on_an_operators_word` shows the way on from A.
Two are expected to fail, and show the wait: `a_restart_needs_no_operator_when_three_lost_disks_had_stopped_commits_before_it` and its twin for a power cut.
