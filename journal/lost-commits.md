# Commits that a restore lost are reported by the node that still has them

**Decision.** A storage node compares each longer history with the durable point that it was last told. If the
history annuls that point, the node keeps its disk as it is, serves nothing, and reports the loss until an operator
acknowledges it. Database nodes do not claim an epoch on metadata that is behind what storage nodes have seen. This
is rule R13.

## The problem
The documents said that an old copy of the metadata is refused. A trial from outside showed otherwise. Zone
c was behind and zone b was down. The metadata and zone a's two disks came back from copies that were six
seconds old. The volume opened, and 3,253 of 9,789 acknowledged commits were gone. When zone b returned with
those commits, nothing warned.

Recovery cannot know. The marks that would condemn zone a's disks were restored along with them, so it sees
four copies that agree, just as it would have six seconds earlier. Waiting for all six would give up P1.

## What can be known afterwards
| Evidence | Verdict |
|---|---|
| A node holds slices above the cut. | Useless: most failovers annul some batches that were in flight. |
| Four or more nodes hold an annulled batch. | Wrong both ways. A fenced node may still fetch an undurable batch from its peers, so four copies can appear after an ordinary cut. And a lost commit is on at most three, or recovery would have met one: the restore is what removed the others. |
| A node has flushed or folded above the cut. | Sound, but late, and implied by the next, since only durable slices are flushed. |
| **A node was told a durable point above the cut.** | Sound: a writer says so only of a batch that is on four copies, and every recovery keeps those. |

The durable point used to reach the disk only with the next slices. So a node that restarted would not have
known that the last commit before a quiet spell was durable, and the loss of a single commit would have gone
unreported. A node now writes an empty frame when its durable point has risen and it has saved nothing for 200 ms.
Under load that never happens.

The simulator's referee fails any run in which a node raises the alarm and no script has restored anything.
The first 4,000 seeds, with 8,708 failovers, had no such alarm. With the comparison made wrong by one batch,
the first seed failed.

## What the node does
It cannot go on as it is, because layers cannot be cut back and may have the lost records folded into
pages. It could start afresh at once beside its old files, which would bring six copies back sooner. But that
needs twice the space, and the evidence would rest on nobody tidying up. So it waits. The writer sees a node that
is away, and rebuilds its segments elsewhere if the zone has room.

The report is kept in the node's registration and not on its disk, so that emptying the folder, which is the
usual cure for a node that will not serve, does not silence it. After the acknowledgment the disk is condemned
in the usual way, which first makes sure that three other copies answer.

Two smaller things followed. A peer that has not yet learnt of the cut still calls the lost batches durable,
so a node ignores a durable point that its own history annuls; otherwise a sound node would report the loss at the
next failover and leave too. And a replica that has applied the lost batches ends its process, since its cache would
mix the two logs.

## Metadata from an earlier epoch
This was refused, but badly. The writer took the failed write of its marks for a lost epoch and stepped down.
Replicas then claimed epoch after epoch on the old copy, which counted it up towards passing for a current one,
while `status` promised that service would resume by itself. Now a storage node's answer to "do you still hear the
writer?" says how far it has seen the metadata come, and a claim is not made if the store is behind that. The
writer treats such a store as one that is down, so commits go on.

## A metadata file that was cut short
The embedded store took a truncated file for one with a torn tail, since what proves a frame synced is a later
frame. The file now begins with its synced length, in two slots. The first version left the slot to be synced with
the next write. The test refuted that: after a power cut, a file that was also one byte short lost an acknowledged
write. So each write now costs two fsyncs. Only local clusters and the simulator use that store.

## What is still not known
A restore across a failover uses an epoch's number twice. If both were cut at the same point, the histories are
equal, and a returning node cannot tell its log from the volume's. Putting the claim's nonce in each cut and in
every message's view would close that, at the price of eight bytes on the commit path. It was left as a stated limit.
