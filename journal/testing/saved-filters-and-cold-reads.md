# A try of saved filters and cold reads

A model that had written neither [the saved filters](../saved-filters.md) nor [the probes in groups](../probes-in-groups.md) read them and tried them, on a machine of 32 cores with a load of 30 to 70.
It found no wrong answer, and two faults of memory.

## Retries through faults
8beeb251 loaded 1.2 million payments with random keys, in 12 groups on seven storage nodes with journals of 16 MB. Release builds then ran them with caches of 4 MB: a27c1b8e in the first two runs, and 8fb14924 in the others.
- Payers sent single and pipelined calls. Of those, 18% retried an old, a recent or an earlier key with other accounts, and had to be told that it was a duplicate.
- Other clients kept exact models of a table's random keys. They deleted ranges, so that leaves were freed and used again.
- From the second run on, clients updated cold rows while a replica was asked for them. Prepared look-ups there then had to show each update.

A fault came every few seconds. A storage node, a zone or all storage was killed. A node was paused, or stayed away until it was repaired. The writer was killed while three storage nodes were paused, and a replica was paused.
Filter files were cut short, partly zeroed, swapped for another segment's, or replaced by older ones. A directory was replaced by an old copy, or had one copied over it.

| Run | Faults | Payments retried | Other keys retried | Look-ups after an update | Filters restored | Wrong answers |
|---|---|---|---|---|---|---|
| After the upgrade | 45 | 326,752 | 149,725 | | 574,004 | 0 |
| On a restore of its archive | 42 | 172,297 | 117,195 | 132,750 | 632,069 | 0 |
| The same volume, with the longer rounds of reads | 45 | 137,584 | 98,694 | 89,709 | 673,513 | 0 |
| Mostly old directories | 15 | 114,553 | 97,947 | 94,763 | 179,109 | 0 |
| **With a planted bug:** a restore leaves out the later records | 9 | 15,835 | 16,744 | 14,645 | 342,016 | 2,155 |

Filters answered over nine probes in ten. `verify` found no problem after the first, second and fourth runs. No bug was planted for the look-ups. Standby copies, power cuts and clones were not tried.

**All six disks were also put back, beneath filters of the log that was abandoned.** That log had deleted half of the keys. The start removed every such file.
After `vouch`, further inserts and another restart, each of 20,000 of those keys was a duplicate.

## The longer rounds of reads
By reading, no read is left unsent: the sender either sleeps for at most 3 ms, or is marked idle under the lock that a request takes. No answer is left unread: before any long round or idle wait, it gives every polled link back to the network's threads.
Under overload all of 4.3 million answered probes took under 0.8 s. The simulator's 200 seeds from 390,096,200 passed, but its links are never polled. No test pins a round's length.

## The overloaded writer's memory
A ledger of 3 million payments and a cache of 8 MB were offered 150,000 random payments a second, on 256 connections with 64 calls each. A row is one run, from a new start. The ledger grew between them, and the machine's load changed.

| Build | Allocator | Seconds | Most threads | Resident at the end, MB |
|---|---|---|---|---|
| a27c1b8e | As shipped | 20 | 145 | 1,680, level |
| | No huge pages | 10 | 162 | 1,141, rising |
| | No huge pages, and memory is given back at once | 15 | 136 | 473, level |
| 8fb14924 | As shipped | 45 | 186 | 2,412, level |
| | Memory is given back at once | 12 | 186 | 950, rising |

So most of it is what the allocator keeps: [W9621](../bugs/W9621-an-overloaded-writer-holds-several-times-what-it-uses.md). Sampled page faults of the second run show who first touched memory, though not who holds it.
A third was for messages to storage, a third for groups' buffers, and a sixth for old versions of pages. Those had no bound for the whole node, and now do: [W9620](../bugs/W9620-old-snapshots-kept-pages-outside-every-budget.md).
A group that waits has a free first megabyte, as a connection has, which is why the budget showed nothing.
