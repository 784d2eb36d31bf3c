# A writer whose cache is a quarter of the data

**Decision.** The writer compresses a cold page in its cache before it drops it, and a storage node merges the
layers that are being read. A small commit that has waiters does not read its evicted leaves back while it holds its
locks.

**Problem.** 41,000 payments a second on a quiet machine at 1aa0f06, with storage at 166 µs a payment.
The figures below are single runs on a busy machine (load 45 to 90), with 4 million riders, a cache of
32 MB and 600 clients.

**The bottleneck was a queue, not CPU.** One run had a median of 11 ms and a p99 of 450 ms, and sank to
13,500 a second while the writer used 3.5 cores. The cause was found by reading, and is confirmed only
by the cure. A transaction that has lasted while a quarter of the cache was replaced reads its evicted
leaves back before it commits, to spare the applier. It did so holding the fee account's lock. The queue
for that row then moved at one read a commit, which kept everyone in it for long enough to lose their
leaves too. Now a small commit that has waiters only asks for the leaves, and the applier waits for all
of a round's together (db62082). The next run made 48,000 a second with a p99 of 47 ms; the one after,
under heavier outside load, 11,500 with 132 ms.

**Cheaper misses.** Neither was measured by itself.

- A read cost a system call and a wake-up at each of its four ends. Requests now gather in their link,
  a storage thread answers up to seven in one call, and another is woken only for every eighth that
  waits (f1e6b04). With no queue nothing waits.
- A loaded page stays one record of some 270 cells until it has enough changes to be folded, and
  replaying that was the largest part of the readers' profile. Cells with the lengths of the one
  before are now copied from it (b1d1886).

**That kept 28%.** At 9172a4f (`quick` build, 20 million riders, 2,000 clients) the cached rate was 219,600
a second, and 62,600 with a cache of 180 MB. It fell to 37,000 over the next minute, as misses rose from
1.6 to 2.1 a payment and layers piled up (79 µs a read in storage, then 119). Eight reader threads in
place of four changed nothing. A cache of rebuilt pages would not help: the reads are the ones that a far
larger cache has just missed. So we looked for fewer misses, and then for fewer layers.

## Pack a page before dropping it (d3c63de)
A miss costs over 100 µs of CPU in all, and a compressed page comes back in a few. Two ways to compress
were tried, on made-up leaves and a busy machine (`experiments/packing` in d3c63de):

| Bytes; µs to pack and to unpack | Each cell XORed with the one before | LZ4 |
|---|---|---|
| Accounts, a fifth of them changed | 1,895; 3.9 and 3.2 | 2,747; 6.8 and 2.8 |
| Accounts, all changed | 2,354; 3.7 and 2.8 | 3,717; 7.4 and 3.3 |
| Entries | 3,638; 8.7 and 2.4 | 4,421; 9.1 and 3.9 |
| Random digits, like sysbench's | 7,786; 3.4 and 3.4 | 6,693; 15.1 and 4.7 |

The first is kept. It also serves for pages on the network and for images on disk, where LZ4 follows it.
With 130 MB for 20 million riders, the first seconds' misses fell from 0.93 a payment to 0.13. **Rows that
are wide and unlike gain nothing,** and their pages are dropped as before.

**Wrong guess:** that fewer misses would be enough. The first quiet run kept only 20%, with 4.6 unpackings
a payment. Leaves were packed again between a write and the applier's round; the applier unpacked them
alone, and so made the wait longer still. A written leaf is now held for it (6920130): 2.5 to 3.0.

**Wrong guess:** that the memory of a packed page's frame is free. The holes are of one size and lie all
over the heap. In a model with our allocator and a 2,000 MB cache, the process took 280 to 1,100 MB more
than its tally. Packed pages now lie in chunks of blocks of that same size (1ba40ee). A real writer
with that cache then grew by 310 MB as its data went from filling it to 2.5 times as much, and stayed at
2,804 MB through 36 s of random reads. Caches over 2 GB are charged for such holes; that is not measured.

## Merge the layers that are read (d40f6d3)
Merging every segment sooner would rewrite six copies to help the one or two that are read. Instead each
layer counts its reads, and layers are merged once those have cost as much as the merge will. Images are
packed, and blocks that hardly compress are left plain. All three together, on a very busy machine, with
a 40 MB cache, 10 million riders and small journals, one run each:

| In the last 10 s of 50 | CPU a read | Merged a payment | Flushed a payment |
|---|---|---|---|
| Before | 105 µs | 0 B (490 in the first 40 s) | 661 B |
| After | 60 µs | 1,790 B (606) | 788 B |

## Where that leaves it
`scripts/benchmark.py small-cache@4`, or the same steps by hand (†): release builds, 40 million riders,
runs of 3 to 8 s that start with a cold cache. Some other work was on the machine in each.

| Clients | Cached | A quarter | | Misses a payment | Writer's CPU for each |
|---|---|---|---|---|---|
| 600 | 142,013 | 86,415 | **61%** | 0.56 | 165 µs |
| 600† | 126,554 | 76,529 | **60%** | 0.61 | 176 µs |
| 2,000† | 177,176 | 77,383 | **44%** | 0.68 | 185 µs |
| 2,000 | 261,017 | 77,102 | **30%** | 0.89 | 178 µs |

More clients raise the cached rate and not the other, which is bound by CPU. A miss costs about 45 µs on
the writer and 60 to 70 in storage; packing, unpacking and the clock come to about 15 µs each time.

**Not built.** Keeping the packed copy beside the frame, to spare most packings: by arithmetic the room
that it takes costs as much in misses. Packing the marks too, which should make accounts a third smaller.
Vector instructions. A filter for each layer, which will matter once most layers have nothing for a page.
The first read of a page that every batch changes still takes milliseconds.
