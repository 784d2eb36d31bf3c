# Storage under random keys: the tail came from hedged probes

**Decision.** A probe stays with its group's home until that node has given no prompt answer for 50 ms, and probes earn no hedges. A folder archive writes its files in synced steps.
Filters are restored on four threads, and a split renews the filter of the leaf that it leaves behind. Flushes and merges spend less on pages that they only copy.

**Problem.** At 60,000 random payments a second on one disk, the p99 was 250 ms to 5 s, and six storage nodes took 103 to 175 µs for a payment. The targets were 20 ms and 50 µs.

**Method.** The ledger was a tenth of the full one, with 10,000 riders and 600 rides in 80 groups. Writer, replica, six storage nodes and clients shared four cores of a busy machine, and the build had no link-time optimisation.
So the counts hold, and times only compare builds. Each figure is one run, which began with a restart. [The full size](the-cold-ledger.md) was timed apart.

## Why probes read pages
[We had concluded](the-peak-and-the-disk.md#probes-that-read-a-page) that hedges were not the cause. That holds for runs without hedges, and the slow runs are not those. Here 0.063 probes a payment found no filter, and 0.059 were hedged.

A node that is quiet for 2 ms counted as silent. Its new probes then went to another copy, outside any budget, and answered probes earned hedges for one in 25 of their own kind.
At 240,000 probes a second that is thousands of page reads, at a copy with no filters and no cached records. That copy then took the load for a lack of filters, read whole segments to make some,
saved them, and preloaded layers. All of that kept the disk and the cores busy, so that the next node was quiet for 2 ms.

| 10,000 payments a second, in memory | Before | After |
|---|---|---|
| Probes that found no filter, for a payment | 0.063 | 0.008 |
| Filters made in bulk, for a payment | 0.34 | 0 |
| Bytes of saved filters written, for a payment | 656 | 0 |
| µs a payment in readers; in making filters; in preloading | 24.6; 10.6; 6.2 | 12.3; 0; 1.7 |
| The p99 of each of the first seconds, ms | 725; 868; 1,004; 799; 354; 30; 49; 41; 16 | 459; 226; 20; 13; 14; 9; 14; 9; 12 |

| Option | Verdict |
|---|---|
| Filters on a second copy, or on all six | Two to six times their memory and upkeep, for moments that are cheaper to sit out. Not built. |
| Never hedge a probe | A lone client would wait 50 ms for a node that is gone, where one more read would do. Not built. |
| Leave only a home that has been silent for 50 ms | A node whose answers all come 200 ms late is never silent once it has a steady stream, and would keep its probes. Not built. |
| **Leave a home that has given no prompt answer for 50 ms, and pay for all else from the budget of page reads** | A light load is hedged as before. A lapsed node is sent one probe at a time, and has them all back with its first prompt answer. |

**The cost.** When a node freezes under a heavy load of probes, payments wait some 52 ms, once. A node that answers within 20 ms keeps its probes, however fast the others are.

## The archive's puts
A piece of up to 24 MB was written and then synced. A program imitated six journals, each syncing 40 KB every 3 ms, and counted a batch from when it was due until its fourth sync. Beside them six threads each wrote, or removed, 24 MB twice a second.
The variants took turns, for 1.8 s each, on a virtual disk that builds used too.

| Beside the journals | The batches' p99 in ms, run by run |
|---|---|
| Nothing | 1.1; 1.4; 1.5; 1.9; 1.4 |
| Files written whole, and then synced | 13.3; 40.3; 27.0; 33.2; 27.7 |
| **Written in steps of 256 KB, with a sync and a rest after each megabyte** | 4.3; 2.5; 3.1; 2.8; 4.2; 4.8; 5.2; 4.3; 3.4; 2.5 |
| Files removed at once | 3.5; 4.4; 3.7; 4.7; 15.1 |
| Cut short by 2 MB every 4 ms, as layers are | 11.0; 2.6; 34.3; 3.1; 46.2 |
| The same, every 30 ms | 2.8; 1.7; 5.8; 5.5; 2.0 |

The three bad runs of the cutting each met 100 MB or more of somebody else's writes or discards, so they show nothing, and freeing was left alone. The rests halve the rate of one large put.
A directory without a block device of its own, as on NFS or Btrfs, is written as before.

**Wrong guess: that six nodes write bases at once.** We slowed later bases to a quarter of their rate, and then read that one node does all the archiving of six. It was undone, since bases would barely have kept up with the log.

## The leaf that a split leaves behind
With hedges gone, false positives are a third to a half of the pages that storage rebuilds: 0.013 a payment, beside 0.015 splits. By arithmetic a little over half of them come from a filter's 11 bits for a key, and the rest from keys that a split has taken away.
The writer reads a leaf just before it splits it, so storage keeps the last eight full leaves of a segment, and applies their records until one splits them.

**The gain has not been shown.** Over 100 s false positives were 0.0108 a payment with it and 0.0115 without, but only a sixth of the leaves were split in that time, and the ledger's saved filters had been made without it.
A read that is not a probe no longer renews the filter, which took a twentieth of the readers' time.

Fourteen bits a key would take away two thirds of the remainder, for a fifth more memory. That is about 1 µs a payment against 25 GB at 4 TB, and was not built.

A probe from before a split finds the new leaf empty, and gave it a filter of one block, which then passed every key. That is fixed, and a test shows it. It was found by reading, and no run showed a gain.

## After a restart
A saved file was true as of the layers' end, and left out each filter that had been renewed since. During a wave of splits those are many. After a restart in one, 3.7% of the first second's probes found no filter, and 1% still did after seven.
More than one in 32 also has the node read whole segments again. A file is now written as of the newest slice that the filters have taken in, and stays a draft until a flush has put that slice in the layers.
So the rule that no file is ahead of the layers stands, and so does the format. The cost is that a file comes into use up to one flush later.

Keeping each replaced filter until the next flush was the other way. It would have saved the filters from before the splits, with their false positives, and was not built.

With drafts, 0.2% of the first second's probes found no filter, and 0.1% after seven. The run before that restart was 5 s longer, and the build had other changes too.
Arguing that a draft is safe also turned up [an old bug](bugs/W14900-filters-and-remembered-pages-outlive-a-cut.md).

## The CPU
These runs were flat out with 64 pipelined clients and an archive, in memory. A batch had about 170 payments, as it should at the full rate. Figures are µs a payment over six nodes, and the host's other work moves all columns together by a fifth.

| Build | Writer | **Storage** | Network and probes | Flushes | Page reads | Merges | Journal | Archive |
|---|---|---|---|---|---|---|---|---|
| With probes that stay at home | 62 | **79** | 20.0 | 14.5 | 13.0 | 9.2 | 7.7 | 9.7 |
| And a radix sort, plain pages passed on, and cursors that remember their page | 54 | **67** | 17.9 | 12.3 | 11.7 | 7.2 | 6.6 | 7.0 |
| The same again, twice | 59; 54 | **62; 54** | 17.0; 15.4 | 11.7; 10.0 | 10.3; 9.1 | 7.8; 6.2 | 6.2; 5.7 | 6.3; 5.0 |
| The first build for 100 s, without an archive | 43 | **45** | 11.0 | 10.5 | 6.3 | 10.4 | 4.4 | |
| The second, likewise | 50 | **49** | 13.9 | 10.8 | 7.3 | 9.6 | 5.0 | |

**So the second row's gain is within the noise.** Against the journal's thread, which did not change, flushes took 0 to 10% less, and in a profile the sort fell from 2.7 to 1.8 µs of a total that had nearly halved.

On the disk, in a wave of splits, a page took 280 µs: a quarter to start its 2.3 disk reads, an eighth to apply records, a tenth to index the tail, and a tenth to send it.
The tail's index is now an array of chains that pages may share, so that adding a record compares nothing.

- **Prefetching a message's filters,** a segment at a time, took a sixth off the look-ups' time in a profile, or 0.5 µs. It was dropped.
- **Keeping freed memory for 20 s and not for 1** should spare the 3 or 4 µs that clearing huge pages took in a profile. In two pairs of runs storage's time fell no more than the writer's, which the setting does not touch there.
- **`RWF_DSYNC` in place of a write and a sync** took 83 µs for a frame against 86, and as many sleeps.

## What still stands in the way
- **The profile is flat.** No function has more than 4% of it. Six copies each sort, write and merge every record, which is a third of the whole, and only fewer records would cut that much.
- **Small batches.** With 8 payments to a batch the same build took 164 µs, of which the network and the journal had 116. A message costs a node about 40 µs here, and a frame on the disk 85 more.
- **The first run after a load** has no filters, and must read the whole ledger once to make them. Here a twelfth of the first ten seconds' probes read their pages.
- **Each slice locks its tail, and is appended to it, on six copies.** With many groups most records are slices of their own, and at full size the function that does this had 7.6% of storage's time.
- **The bottom layers are rewritten in a wave.** On this ledger that began after 2.5 million payments, and merges then wrote three to five times what the log did. Their allowance bounds that at about 290 MB a second for six nodes at the full rate.
  Widening the wave would let dead data pass half of a segment, and was not tried.

## Evidence
The simulator passed 200 seeds with random keys. With a split's filter made from the page as it was before the split's record, it failed at the seventh of them.
The new tests of hedging, splits, drafts and puts were not run on the old code.
