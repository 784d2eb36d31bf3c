# Lost metadata

**Decision.** A running writer puts an emptied metadata store back, under a much higher epoch. Without a writer,
the store is rebuilt from the disks, of which an operator may declare up to three in each group lost. Each cut
holds a random number, so that a restore cannot make two epochs look alike.

**The problem.** An emptied store went unnoticed until the next failover, which was then an outage. If one disk
had died by then, the rebuild refused, although five copies of everything remained.

## The writer puts it back
The writer knows all that the store held, unless it has been deposed and does not know it. So it waits for storage
to confirm its epoch by a round begun *after* it saw the empty store. No successor had fenced the fleet by then,
and none can record a cut in an empty store.

We first meant to write the same epoch back, which clients would not notice. But a rival may have claimed the next
epoch just before the loss, and the store would then have gone backwards (R13). So the epoch and the layout's version
jump by 10,000, as in a rebuild, and an ordinary failover follows. If a write was under way, the writer restores that
one: commits were counted for both layouts (R8). The cluster's id is written last, since no storage node starts and no
new volume is made without it. If the writer dies in between, no storage node can restart until the store is emptied again.

Trying the runbook on a real cluster showed that a writer which had once refused, because a new storage node had
drawn another id, never tried again. It now does.

## Versions that come again
Both backends counted their versions, so an emptied or restored store came to the same numbers again. A deposed writer
that had been paused could then wake while the key stood at the version that it remembered, and its compare-and-swap
would replace its successor's epoch and history with its own. An idle volume stays at one version, so the window need
not be short. A test with two new stores showed the stale write succeeding on both backends.

The embedded store now raises a version by a random step. etcd's revisions are not ours to choose, so there a version
also carries 24 bits of the value's checksum, and the transaction compares the value as well as the revision. That costs
one more read and one more upload of the value for each write, which is about once a second. We also considered a random
id for each life of the store, kept under a key of its own. It is cheaper, but a restored snapshot brings its id back with it.

## Rebuilding without some disks
The rebuild refused because a missing disk might know of a later cut. But an epoch acknowledges nothing, and holds no
lease, until four nodes of a group know its cut. With at most three of them lost, a cut that no remaining disk knows was
never used. The lost disks keep their seats until repair, and are condemned, since their history may differ. The operator
must name them: otherwise a forgotten file would erase a good disk. With fewer than five disks of a group left there are no
marks to check them against, so recovery also asks for `vouch` (R9).

Later work decided [how the lost are counted](bugs/V13-rebuild-overlooks-a-disk.md),
[who is seated](bugs/V7-N3-N5-K1-rebuild-refuses-a-sound-fleet.md) and [how old accounts are caught](bugs/O4-rebuild-from-old-files.md).

This argument is tested by scenarios, and at the end of random seeds. The model check does not cover rebuilding or restoring.

## An epoch used twice
Old copies of the metadata and of some disks, from before a failover, make the next claim reuse an epoch's number. If it
is cut at the same point too, the histories are equal, and a node that returns serves the abandoned log.

A nonce in each cut is enough for a node that restarts, or is fenced. One that was only cut off gets neither a history nor
a new assignment, since all its numbers match. So every message's view also carries 32 bits of the last cut's nonce, at a
cost of up to five bytes. A node answers nothing for another lineage, the leader counts nothing from it and sends it the
history, and the node then reports the loss as [any other](lost-commits.md).

A version from a lost store [does not match in its replacement](bugs/U50-version-of-a-lost-store.md).
