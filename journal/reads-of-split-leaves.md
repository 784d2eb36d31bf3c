# Disk reads for a leaf that is read only once

**Decision.** A storage node shares its cache between blocks of records and pages' deltas by the reads that each has spared (8f56f15). It fetches a small layer's records in one pass, once
reads have missed them as often as that pass will read (9a2cfa5). The planner counts up to seven layers that only add pages as part of the bottom one.
**In a model of the 100 GB run, the target of 1.5 disk reads a page is met only with four times the default cache, and that of 3,400 bytes a payment is missed by 8 to 17%.**

**Problem.** A page took 1.7 disk reads over ten minutes on one machine, and [3.7 on 100 GB](measurements-100-gb.md). The typical read is of a leaf that is about to split, whose blind records lie in many layers.
[Deltas](one-read-a-page.md) had most of the cache, and help only a page that is read again.

**Method.** The model is a fiftieth of the 100 GB run: 40,000 riders with 600 rides, 40 groups, and nine nodes with journals of 16 MB. A cache of 13 MB stands for the default of 256. At 12,000 payments a second, 180 s stand for the
30 minutes. Each row is one run on a very busy machine, so only counts are given. Reads include those for preloading. Bytes are for a payment, over all six copies.

| Build | Cache, MB | Disk reads a page | In the worst 20 s | Flushes | Merges |
|---|---|---|---|---|---|
| Before | 13 | 3.9 | 5.6 | 1,183 | 1,591 |
| Room shared by use | 13 | 2.8 | 3.5 | 1,077 | 1,274 |
| And preloading | 13 | 2.8 | 3.5 | 1,084 | 1,261 |
| Room shared by use; 120 s | 50 | 2.0 | 2.4 | 1,005 | 1,340 |
| And preloading; 120 s | 50 | 1.3 | 1.4 | 1,004 | 1,362 |
| A new load, with [splitting ahead](splitting-ahead.md) | 13 | 3.3 | 4.6 | 1,148 | 1,928 |
| | 52 | 1.5 | 1.8 | 1,150 | 1,915 |
| **That, with the planner's change** | 13 | **3.8** | 5.3 | 1,111 | 1,101 |
| | 52 | **1.4** | 1.6 | 1,158 | 1,362 |

Preloading gains nothing while the records do not fit, and a third when they do. The journal's bytes are left out, since at so low a rate most frames are padded. At full rate it takes [about 1,450](merge-policy.md),
which by arithmetic makes 3,660 and 3,970 for the last two rows, and 4,520 for the two before.

A fifth of the one-machine benchmark, with 80 groups and journals and caches of 51 MB, took 1.4 reads a page over 400 s, rising from 1.1 to 1.9. Flushes and merges wrote 879 and 694. That was before the planner's change.

## The rewrite after a load
A load left each segment with about ten equal layers. The first few merged layers above them took the stack past twelve, and since no layer was larger than those above it together, the merge took them all. So in the first
minute of the model merges wrote 2,500 to 5,100 bytes a payment, on all nodes together. Those layers hold different pages, and merging them spares no read. They now count as one, and that minute's merges wrote 540 to 930.

The price is more layers: up to 19 a segment on average, where there were 13. With the small cache a page then takes half a read more, since the rewrite had also merged the first blind records away.

## What is not solved
Without the memory, only more merging would spare reads, and a merge moves the images of new pages too, which nobody is reading. Merging the records alone, on the one copy that is read, should cost far less. It needs
a new kind of layer, and was not built.
