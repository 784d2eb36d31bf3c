# The applier and shipping at the peak

**Decision.** The applier looks beside a stale hint before it searches a leaf, prefetches the keys beside an insert, and sorts by longer prefixes. Its workers then take
about a tenth less CPU flat out. More workers, fewer batches and sending from other threads gained nothing, and were not kept.
**The aim of 700,000 payments a second at 4 µs each is missed:** the engine alone makes about 530,000, and in a cluster these stages take about 11 µs.

## The problem
The cluster stopped near 300,000 payments a second. Each round waits for the slowest of four workers, and one thread encrypts and writes all six copies.
The floor is about 2 µs to apply a payment and 2 to ship it. The largest item of the workers' profile was searching leaves that had changed since the transaction saw them.

## Method
Commit 23da6564 has the options behind switches, and the script that races them. A release build ran three times on a quiet machine with 32 EPYC cores, with 10 million riders.
Within a run one cluster took turns of 3 s, always in the order below, on 500 connections with 16 calls each. Every turn's payments were compared with those acknowledged.

| Flat out | Thousands a second | Workers' CPU, µs | The leader's thread, µs |
|---|---|---|---|
| All five changes off | 292; 344; 338 | 8.2; 7.5; 7.6 | 2.3; 1.9; 2.0 |
| All on | 299; 352; 354 | 7.0; 6.7; 6.7 | 1.0; 0.8; 0.9 |
| But four workers, not eight | 317; 320; 322 | 7.1; 6.4; 6.6 | 1.0; 0.9; 0.9 |
| But no batches of 3 ms while 1,000 commits wait | 280; 332; 315 | 6.9; 6.6; 6.6 | 0.9; 0.8; 0.9 |
| But large frames written by the leader, not by their links' tasks | 258; 350; 346 | 6.8; 6.9; 6.7 | 2.2; 1.8; 1.8 |

| Offered 250,000 a second | p50, ms | p99, ms |
|---|---|---|
| All off | 10.4; 9.6; 9.3 | 35; 24; 23 |
| All on | 10.4; 12.2; 10.6 | 31; 54; 28 |
| But no batches of 3 ms | 12.2; 20.6; 10.8 | 61; 59; 28 |

| The engine alone, on 16 threads | Thousands a second | Applier and workers, µs |
|---|---|---|
| All on | 391; 508; 533 | 8.7; 7.4; 7.1 |
| But no look beside the hint, and no prefetch of neighbours | 454; 495; 495 | 8.4; 7.9; 7.8 |
| But four workers | 479; 532; 538 | 7.7; 7.2; 7.2 |

## What each change gains
| Change | Gain | Kept |
|---|---|---|
| The look beside the hint, and the neighbours' prefetch | Together, about 0.9 µs flat out in a cluster, and none that shows at 250,000. They were not raced apart there. | Yes |
| Longer sort prefixes; prefetching commits before they are recycled, into a larger pool | They had no switch, and were not measured alone. | Yes |
| Eight workers | None beyond the noise. Every turn also weighed shares by leaves, which had no switch and went with it. | No |
| Batches of 3 ms in a crowd | Flat out, rounds take 5 to 7 ms anyway, so the rule can seldom have acted. Its row shows the noise, up to a ninth. | No |
| Large frames left to their links' tasks | It halves the leader's CPU, but the `net` threads take as much, and the wait only moves from shipping to the quorum. At 1.8 µs the leader's thread will be full near 550,000 a second. | No |

The combination that was kept was not itself raced.

**Wrong guess: that four workers were the ceiling.** We did not find why eight are no faster. Ranges end only between parents of leaves, so a few busy parents may make one share most of a round.
Each worker also passes over all the commits. Time each share before trying again.

**Not built:** workers that keep their keys across rounds and encode their own slices. Planning is only about half of a round, so overlapping it with the rest may be the largest gain left.
