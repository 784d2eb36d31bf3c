# What the journal's fsync waits behind

**Decision.** A replaced layer file is cut short by 2 MB every 4 ms once its last reader has gone, unless room is scarce. An archive in a folder deletes its large files in turn.
[That is the second design](#the-second-design); the first is in commit 75bfca7. Flushes and merges have the disk start on each step of 256 KB as it is written. The timing of merges is unchanged.

**Problem.** In a ten-minute run on one machine, where nine nodes share a disk, the p99 of a 10 s window ranged from 8 to 158 ms. We did not know how
much of that was the disk's. **We still do not know the share,** because no quiet machine was free for a traced run. What follows shows which
background operations can delay a quorum, and by how much.

## The disk alone
A small program imitated nine journals. Every 2 ms each wrote 20 KB around the kernel's cache and synced it, and a batch counted as done at the
seventh. Beside them ran one kind of background work. The disk was virtual, with ext4, no file system journal, and `discard`. The machine was very busy, and
other programs used the disk. The variants took turns, five times for 3 s.

| Beside the journals | The batches' p99 in ms, run by run | Median |
|---|---|---|
| Nothing | 5.6, 8.8, 6.7, 5.5, 7.4 | 6.7 |
| 300 MB/s of writes, synced after each megabyte, as it was | 9.0, 10.2, 11.0, 5.4, 13.9 | 10.2 |
| **The same, with each 256 KB started at once** | 6.4, 5.4, 7.2, 6.3, 27.9 | 6.4 |
| Started at once, and never synced | 26.9, 5.7, 7.0, 5.8, 8.8 | 7.0 |
| Removing a file of 200 MB about once a second, as it was | 11.4, 9.8, 18.7, 16.1, 22.6 | 16.1 |
| **Cutting it short in steps first** | 7.1, 7.9, 4.7, 5.6, 20.4 | 7.1 |

In single runs on a calmer machine, removing 400 MB gave a p99 of 16.8 ms, and cutting it short gave 2.1, against 1.1 to 5.2 with nothing beside them.
Direct writes gave 2.3, and 2.8 into a file that was allocated beforehand. Starting each step at once gave 1.3, so flushes and merges keep to the kernel's cache.

**Wrong guess:** [we had found](background-bursts.md) that unlinking delays nothing. That probe synced 25 times a second, and so would seldom meet a stall of 20 ms. The call itself
also took 70 to 90 ms for 200 MB. That time falls on whichever thread closes the file last, which can be one that has 32 page reads under way.

In the first design the freeing is in the host's real folder, and not in the storage node, so that no owner of a handle has to know whether it is the last. Each handle has a shared `flock`, and a file is
cut only when it has no name and can be locked exclusively. A program that reads a removed file without such a lock, as `cp` does, may find it cut short.

## Do the copies merge in step?
Not in a steady run. In 732 half seconds of an aged ledger at a fifth of the size, we counted the nodes that wrote for a merge.

| Nodes | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|---|---|
| Half seconds | 168 | 266 | 159 | 90 | 31 | 11 | 6 | 1 |

That is near what nine independent nodes would give, and flushes were alike. Together they wrote 20 MB/s on average, and 76 in the busiest half second. The exception was the minutes
after a load, when every segment could fall due for a rewrite of its bottom layer. [The planner now avoids that](reads-of-split-leaves.md#the-rewrite-after-a-load).

Directory syncs and page reads were not tried as causes.

## The second design
The first was taken out because room returned late, which the reservations did not expect and the simulator could not see. Now the node does the freeing, and asks its ledger of room.
Files that take an eighth of what is spare are freed at once, and that is asked again before each step. The simulator counts the room of a file that is being cut, but not of the 64 at most that wait.
A file with another hard link, or one that `inspect` has open, is never cut. Nor is one that goes with a drained segment.

An archive's collection deletes up to 64 objects at once. In a folder, those of 256 KB or more now take turns, with up to 25 ms before each.

A program wrote and synced 20 KB every 3 ms for 1.2 s, and counted each wait from when it was due. The variants took turns on a very busy machine, whose disk others used too.

| Beside it | The p99 in ms, run by run | Median |
|---|---|---|
| Nothing | 15.9, 8.2, 12.9, 33.8, 14.8 | 14.8 |
| Six files of 50 MB, each freed at once | 18.2, 17.8, 25.2, 19.7, 39.8 | 19.7 |
| **Those, in steps** | 45.3, 8.6, 9.5, 23.8, 13.9 | 13.9 |
| 43 files of 7 MB, freed together | 87.7, 32.8, 41.3, 46.7, 44.3 | 44.3 |
| **Those, in turn** | 21.8, 23.8, 12.2, 11.9, 12.9 | 12.9 |

The second gain is clear, and the first is within the noise here. **Neither was measured on a cluster,** since [the run to compare with](storage-cpu.md#the-full-ledger) was lost.
