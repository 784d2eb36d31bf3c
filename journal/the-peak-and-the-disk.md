# Why the peak does not last

**Finding.** The disk gives way, and nothing in the database does. The virtual disk takes about 7 GB of *new* data at over 1 GB a second, and then about 400 MB a second, with every fsync at 8 to 9 ms.
Six storage nodes share it, and write about 1,100 bytes of layers for a payment. So **on that disk we sustain about 300,000 payments a second, which is four fifths of its limit.**
With the files in memory the same build held 559,000 for 40 s. **No target is met on the disk, and storage's writing was not changed.**

**Problem.** [A new ledger made 560,000 to 640,000 a second,](the-targets-on-32-cores.md) and 377,000 to 441,000 later on, with idle cores. Averages could not tell the suspects apart, so `benchmark.py --timeline` now prints a row every few seconds.
Each figure here is one run of a release build of 1132dd57, on a quiet virtual machine with 32 EPYC cores, TLS and two million riders. Each run had a new ledger.

    scripts/benchmark.py --riders 2000000 --storage-nodes 6 --skip-check --warmup 1 --timeline 2 --seconds 40 pipelined-deeper

## The run, stretch by stretch
The first version of the timeline counted each grouped call twice. Its rates are halved here, and then agree with the load's own averages.

| Files | Seconds of load | Thousands a second | MB a second: journals; flushes; merges | Fsync, ms | Cores: writer; storage |
|---|---|---|---|---|---|
| On the disk | 2 to 9 | 502 to 527 | 442; 337; 0 | 2.3 | 14; 5 |
| | 9 to 23, with merges | 412 to 539 | 386; 303; 177 | 2.8 | 13; 6 |
| | **25 to 40** | **285 to 329** | 259; 208; 120 | **8.4** | 9; 4 |
| In memory (`TMPDIR=/dev/shm`) | 0 to 4 | 661 to 667 | 575; 561; 0 | 0.4 | 17; 4 |
| | Between waves of merges | 597 to 625 | 521; 401; 67 | 0.3 | 17; 6 |
| | In a wave | 514 to 538 | 436; 356; 509 | 0.3 | 14; 9 |

| Load | Over the run | p99, ms | What the rows show |
|---|---|---|---|
| Flat out for 40 s, on the disk | 400,000 | 95 | The fall comes within two seconds, after about 11 million payments |
| The same in memory | **559,000** | 53 | No fall. The last ten seconds made 527,000, and the slowest two 490,000 |
| Flat out for 18 s; for 30 s, on the disk | 531,000; 530,000 | 55; 71 | The second had no rows. It shows that the disk's allowance varies |
| 500,000 offered for 28 s, on the disk | 456,000 | 2,884 | It kept the rate for 21 s, through two waves of merges, and then made 280,000 to 360,000 |
| 200,000 plain, after the 18 s | 195,000 | 705 | It kept up for some 15 s. Then the fsync went from 1.0 to 2.3 ms |

In three runs the fall came after 9 to 11 GB of flushes and merges, of which some had been freed again. In the plain run that was at a third of the bytes a second.

## The disk alone
A program imitated six nodes (`scripts/lab_layers.py` in fcd987ef). Each overwrote and synced 256 KB of a journal every 4 ms, and wrote files of random bytes as a flush does. It ran on another machine of the same kind.

| The files | MB a second of them | The journals' fsync, ms |
|---|---|---|
| Kept, at 550 MB a second | 550 for 6.5 GB, **then 341 to 390** for 12 s, and then all that was offered | 0.6, **then 7.5 to 9.3** |
| Kept, flat out | 1,244 to 1,695 for 7 GB, **then 400 to 430** for 12 s, and then 1,352 | 2.2 to 3.1, **then 8.8 to 9.6** |
| Two in three freed at once, at 550 | 550 for all 36 s | 0.9 to 1.5 |
| The same, flat out | About 1,200 for 14 s, and down to 635 by the 20th | 2.1 to 3.6, and then 6.3 |
| Two in three overwritten, at 550 | 550 for all 36 s | 0.5 to 1.1 |

That is the cluster's fall, without the cluster. What counts is data that is new and stays. A write cache on the host would behave so, but we cannot see the host.
**The disk recovered after 12 s, twice, so 400 MB a second is its slow state and not its long-run mean,** which we did not measure. The cluster's slow state had lasted 15 s when its run ended.

## Wrong guesses
| Guess | What spoke against it |
|---|---|
| The first merges | They cost a sixth while they run, on the disk and in memory alike, and the rate comes back. They began 13 s before the fall |
| Merges that an idle node starts unpaced | They wrote some 0.6 GB between two scenarios, and had ended when the next began. The fall also comes without a pause |
| A full journal | The fullest held 162 MB of 256 on the disk |
| The writer's cache, or the history of hot rows | The writer had at most one wait for storage a second, and the run in memory went twice as far |
| A quota of requests, since the plain run fell at few bytes | The disk took 25,000 small writes a second for 30 s. We had been about to make storage's writes larger |
| A quota of bytes | It took 4 GB a second of overwrites for 26 s. [An earlier roofline](storage-cpu.md#the-roofline) of 620,000 payments a second rests on 1,130 MB a second, which is this disk's fast state |

One result does not fit: `dd` wrote 16 GB of zeros to new files at 1 to 1.8 GB a second. The host may treat zeros apart, or the disk was in its fast state.

## What stands in the way
| For a payment, over six copies | Bytes of new data | Payments a second at 400 MB |
|---|---|---|
| Now: flushes 690, and merges 400 | 1,090 | 367,000 |
| With no merges at all | 690 | 580,000 |
| Each row written once, as its 82 bytes of pages | 490 | 810,000 |

- **In the disk's slow state, no pacing or policy of merges reaches 650,000.** Putting merges off would lengthen a short benchmark, until segments have 32 layers and are hurried. It was not built.
- **500,000 would need the merges to all but go.** Most of what they write must be leaves that were filled once, and are only moved. A layer that could refer to images in another file would spare that. It changes the format, copies and freeing, and was not built.
- **A node with a disk of its own writes a sixth of this:** 120 MB a second of layers at 650,000, and 90 of journal. So this limit belongs to the test machine.
- **Without the disk, the processors are the limit.** Waves of merges take four more cores, and the writer's batching and planning then take a third longer, though some cores are idle. Shared cores or memory would explain that; we did not show it.
  In a profile flushes had 9.3% of the machine, merges 7.5% and journals 2.0%. No function of theirs had more than the 1.6% of the flushes' copying.
- Not measured: the p99 at 500,000 in memory, 300,000 plain for 30 s, and a larger journal. `scripts/lab.sh` in 08467b95 has the first two, a run of 65 s, and runs that read the counters below.

**To compare builds on such a machine,** give each scenario a new ledger and under ten million payments, or keep the files in memory, and say which. A scenario that follows others also measures their writes.

## Probes that read a page
With random keys, [3 to 5% of the probes](the-targets-on-32-cores.md#random-keys) read a page. **That share was not cut.** `storage_unfiltered_probes` and `storage_false_positives` now tell its causes apart, and the benchmark prints both. They have not been read on a quiet machine.

- **False positives are a small part.** By arithmetic they are 0.3 to 0.6% of the probes, even though the leaf that a split leaves behind keeps its old keys in its filter.
  Making that filter half as large again would give 0.05 to 0.2%, for a quarter more bits. It was not built.
- **The share falls with time after a start.** On a very busy machine, with 3 million payments, filters answered 90, 95, 101 and 101% in four runs of 10 s. Hedged probes are answered twice, and were 1 to 4%.
- **Hedged probes are not the cause,** though we thought so at first. On a quiet machine, with 2.5 GB and 240,000 probes a second, 2.1 to 3.3% read a page in runs that had no hedges.
- **The likely cause is a threshold.** A node stops making filters in bulk once fewer than one probe in 32 finds none, and then makes the rest one read at a time. That is 3.1%, and the runs with 3 to 5% began 12 s after a start.
  The threshold is there to ignore hedged probes, which a test for each segment would do better. Read the two counters before building that.
