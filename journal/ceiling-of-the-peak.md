# What stops payments near 300,000 a second

**Decision.** Large rounds go to as many as seven workers, in shares that follow their measured times, and the applier takes none. One thread at a time spins on a busy row.
A database node maps its next memory in the background. **Flat out that makes about 8% more payments, and 60% more on a single account. The target of 600,000 is missed by almost half, and plain clients gain nothing.**
The applier was the ceiling. Just above it lies the machine: it keeps only 25 or 26 of its 32 cores busy, and a payment takes 64 to 75 µs of all the processes together.

## Method
Commit ecfabad6 has every design behind a switch, stopwatches in the applier, and `scripts/race/rig.py`. Release builds ran on two quiet virtual machines with 32 EPYC cores, of which the second was a sixth slower.
Each cluster had nine storage nodes, two replicas, TLS and 10 million riders. Settings took random turns of 0.25 to 1 s within one cluster, for 2 to 5 s each in all, on 500 connections with 16 calls each.
Every run's payments agreed with those acknowledged. **Storage's flushes and merges move a setting's rate by up to 5%,** so small differences in rate mean nothing.

## Where the time went
| Mean ms, before any change, on the first machine | At 250,000 a second | Flat out, 355,000 |
|---|---|---|
| Waiting for the applier to end the round before | 1.1 to 1.5 | 4.1 |
| Planning | 1.1 to 1.3 | 4.7 |
| Encoding and sending | 1.2 to 1.4 | 4.9 |
| Storage, with its fsync | 1.1 to 1.4 | 1.4 |
| Counting acknowledgments | 0.6 | 0.4 |
| Waking the connection | 0.4 to 0.6 | 1.3 |
| The client's median | 6.8 to 7.9 | About 22 |

No stage starts on a batch before the last has finished it, and the first three take time in proportion to its size. Flat out the applier never rested: a round took 2.8 µs for each payment.
Of that, planning had 1.65, encoding 0.32, applying 0.57 and recycling commits 0.22. The four shares took 1.12, 0.66, 1.51 and 1.25 to plan.
The bound on commits in flight was not the ceiling, as only 8,000 calls were outstanding.

## The applier
| Flat out, on the first machine; each row adds to the last | Thousands a second | A round's µs for a payment | CPU of the applier and workers, µs |
|---|---|---|---|
| Four workers, with equal numbers of rows | 355 | 2.82 | 7.1 |
| Shares by measured times | 358 | 2.79 | 7.4 |
| Eight workers | 367 | 2.68 | 8.7 |
| The applier has no share, and recycles while the others plan | 372 | 2.64 | 8.3 |
| Keys are prefetched with their buckets, and records before they are encoded | 390 | 2.53 | 8.5 |

Eight workers without measured times made 352,000, which is why [the last look](applier-at-the-peak.md) found no gain in them. Measured times shorten planning by 8%, with four workers or with eight.
One share still took half as long again as the others, probably because the newest payments lie under one or two parents, which cannot be divided. So a range now ends at the nearer end of a parent, and later ranges share what is left.

On the second machine, all of it made 323,000 to 333,000 a second against 300,000. Taking one change away from a setting that made 338,000 gave 310,000 with a share for the applier, 330,000 without measured times,
307,000 without the prefetches, 308,000 with five workers and 325,000 with four. **Only the sum is clearly beyond the noise.** At 60,000 a second the p99 was 7 to 9 ms with and without.

With even shares and no waiting, a round would take about 1.3 µs for a payment. But the workers wait 2.3 µs for a core in all, against 0.2 when they were four, although seven cores are idle. Every round waits for the unluckiest twice.

## With 40 million riders
On the second machine, in this order, for 5 s each. *After* also had the links' tasks and the thread for replies, which are among the losers below. The combination that was kept was not raced here.

| Offered | Before: a second; p99 in ms | After |
|---|---|---|
| 280,000 | 277,000; 289 | 286,000; 168 |
| 280,000 | 251,000; 832 | 282,000; 58 |
| 320,000 | 275,000; 1,196 | 288,000; 1,016 |
| Flat out, with a core withheld | 240,000 | 255,000 |

**So no higher rate within 20 ms has been shown.** On the first machine, with 10 million riders and the applier's changes, 330,000 a second had a p99 of 34 and 61 ms, and 250,000 had 47 while storage took 33 µs.
With 3,000 plain clients, the second machine made 164,000 a second before and after.

## A busy row
With every payment on one account, sixteen loops made only 66,000 a second. Each release set off an attempt by all fifteen spinners, on the cache line that the holder needed next.
Now one of them watches that line, and the others watch for its turn on another. That makes **107,000**. With the usual mix of accounts it gains nothing that shows.

The overlay's filter has three bits for each hash in place of one, which by arithmetic gives a tenth of the false matches. The two together took the loops from 43.0 µs to 42.0, in one comparison.

## Fresh memory
In a profile on a shared machine, the applier and its workers spent 9% of their time in the kernel, clearing new pages. By the cache's growth that is some milliseconds for each huge page, presumably while the host backs it.
A pool of ready pages would take the allocator's holes, and leave the faults to others. So a thread instead learns where the allocator will go next, and has the kernel map that.

At 250,000 a second, on a machine that had just started, the p99 was **30 and 27 ms with it, and 45 and 47 without,** in alternate runs of 3 s. Mapping ahead on storage nodes too showed no gain in rate.

## What gained nothing
| Design | Thousands a second: with; without | Note |
|---|---|---|
| 20 or 22 loops, not 16 | 315; 338, and 336; 354 | Each payment costs the loops 4 to 5 µs more, and no more cores are busy |
| Large frames sent by their links' tasks | 333; 323, and 325; 331 | The wait moves to the next stage, as it did before |
| A thread of its own wakes the replies | 333; 323 | Within the noise, and the leader's CPU fell by only 0.1 µs |
| Workers spin between planning and applying | 336; 346 | 1.5 µs more CPU |
| Short time slices for the writer's threads other than the loops | 329; 338 | They waited as long for a core |
| Those for storage too, and `SCHED_IDLE` for its background threads | 309; 338 | |
| Prefetching the order's lines under its lock, and a row's bytes in the overlay | 354; 390, and 332; 323 | 110; 107 on one account |
| Longer pauses in the spin for a mutex | 322; 323 | 113; 107 on one account |
| Batches of at least 2 ms; longer naps for the loops | 336 and 327; 325 | |
| Fat LTO with one codegen unit | | One loop took 24 to 30 µs against 21 to 23, side by side on a very busy machine. There the build took 21 minutes, 13 of them in its last step. |

## Wrong guesses, and what is left
- **That idle cores mean a serial stage.** Nine or ten were idle before, and six or seven under every later setting, even at 165,000 plain payments a second while their loops waited for cores.
  [An earlier entry](short-of-cores.md) saw the same. We suspect that the kernel gives up looking for an idle core on a busy machine, and did not confirm it.
- **That overlapping rounds would be the largest gain.** It was not built, since it saves no CPU.

At 26 cores, 600,000 a second allows 43 µs for a payment. Flat out on the faster machine, the loops take 37, the applier and workers 8.5, shipping 2.2, storage 9 to 14, two replicas 3.4 and the generator 2.9.
At a fixed rate the loops and the generator each take 4 µs more. So the loops must halve, and their profile is [flat](writer-loops.md). The slowest seconds are those in which storage takes 20 µs or more.

## What a second reader found
- **A large commit could get a seventh of the batch's room.** The ranges follow the round before, so one worker often has all of such a commit. It then copied leaves that four workers
  would have changed in place, and that the commit's need of storage may not have counted. A round with a large commit now has at most four workers.
- No simulated node had more than eight cores, so no seed had more than four workers. A quarter of the nodes now have 32.
- An idle node mapped the same headroom twenty times a second, for 1.6 ms of CPU in each second with huge pages. It now does so only when the allocator has moved on, and its thread takes 1.0 ms.

## Against dc51cbb9
Release builds took turns on one quiet machine, three runs each, with the later load generator for both. *After* has all of the above, and the new statement counters, planner statistics and several databases.
It lacks [pinned versions](pinned-versions.md) and [the ids that follow another server's](transaction-ids.md). Each run loaded a new ledger with
`scripts/benchmark.py --riders 10000000 --warmup 2 --seconds 6 --lookups 50000 --skip-check steady`, and went on with the options `-c 500 -p 16`, first with `-R 250000` and then flat out.
All payments agreed with those acknowledged, and the host withheld at most 0.2 cores. Waits are in ms, and CPU in µs for a payment.

| | dc51cbb9 | After |
|---|---|---|
| **60,000 plain:** payments a second | 59,932; 60,112; 59,950 | 60,055; 60,059; 60,052 |
| Their p99 | 18.4; 6.9; 7.1 | 8.0; 6.8; 8.1 |
| The p99 of 50,000 look-ups a second | 8.1; 4.9; 4.4 | 4.9; 4.7; 5.1 |
| The writer's CPU | 109; 106; 107 | 118; 107; 113 |
| Storage's | 59; 57; 57 | 58; 55; 57 |
| The replicas' | 57; 58; 58 | 69; 59; 64 |
| **250,000 pipelined:** payments a second | 249,802; 250,155; 250,349 | 250,046; 249,917; 249,563 |
| Their p99 | 96.3; 19.2; 14.5 | 14.5; 14.1; 15.7 |
| The writer's CPU | 54; 54; 54 | 58; 58; 58 |
| Storage's | 17; 16; 17 | 18; 18; 18 |
| **Flat out:** payments a second | 295,150; 319,527; 333,511 | 349,552; 364,359; 354,444 |
| Their p99 | 52.5; 38.4; 36.4 | 41.2; 38.1; 37.6 |
| The writer's CPU | 48; 48; 47 | 51; 49; 50 |
| Storage's | 13; 11; 10 | 15; 13; 14 |
| Cores busy | 20; 20; 21 | 25; 25; 25 |
| **200,000 pipelined, under `perf`,** in the second runs: p99, and the writer's CPU | 27.0, and 62 | 13.8, and 66 |

**The peak is 11% higher, and a payment costs the writer 4 to 7% more CPU.** In the profiles, 4 s of the writer had 49,176 samples before and 53,252 after. Of the difference, about 1,000 are the kernel's switches and wake-ups,
700 are in four of the workers' functions, 240 in the spin for a row, and 220 in the statement counters' `after_run`. The rest is scattered. So the further workers probably cost the most, and they buy the peak.
