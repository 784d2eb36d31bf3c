# Keys that drift apart for an hour

**Decision.** The window keeps its format. It now widens without its leaf being read, a leaf that takes late keys is left as a
filter and is not packed, and a leaf in the middle of one account's history has no ceiling in its summary. Half an hour of drift then costs
few probes. An hour still costs many, because the ledger has by then more than tripled and its parents have outgrown the cache.

## The problem
At 60,000 payments a second, probes rose from the sixth minute to 25,000 a second at the tenth ([key filters](key-filters.md)).

Each client counts its own ids, and waits in a queue for its next turn. Replies come a batch at a time, so a client that tends to be
early in its batch gains places in that queue. After 13 minutes on a very busy machine, 99 of 100 clients were within 2.4% of each other,
and one was 5% behind the first. We therefore take drift to be steady and without bound, and test with 4%, which is 144 s after an hour.

## Method
All figures are counts from a tenth of the benchmark's size: 20,000 riders with 600 rides and a cache of 15 MB. A minute is 360,000
payments. The first table is from a real cluster. The others are from the engine alone on a volume in memory, with 100 clients whose
counters run up to 4% fast, and with temporary counters that are not in the repository. Each is one run.

Before these changes and [splitting ahead](splitting-ahead.md), with the drift that the busy machine gave:

| Minute | Misses | Inserts that needed a read | Probes | Unpackings |
|---|---|---|---|---|
| 10 | 5,849 | 4,595 | 0 | 19,236 |
| 20 | 9,378 | 7,211 | 6,402 | 69,154 |
| 30 | 18,225 | 13,443 | 39,923 | 153,483 |

## What was wrong
| Cause | Cure |
|---|---|
| Only a read of its leaf widened a window. Once the writer preferred probes, a rider's window stayed at four keys, and its late keys were probed for ever. We take this for the rise at full size, but found it by reading. | A blind write widens the window. It does so only after three keys of its tree in a row came in time, which random keys hardly ever do. |
| One retry or false positive, soon after a filter was made, marked its leaf as wanted for reads. It was then packed, and unpacked for every insert. | That takes three early reads in a row. |
| A retry announced its entries, and their filtered leaves were read for nothing. | Such an announcement reads nothing. |
| A filter failed for one new key in fifty. | It has 11 bits a key in words of 128 bits, and fails for about one in a hundred. |
| A leaf that two batches in a row changed by chance lost its summary, and the new half of a split had no filter. | A hot leaf loses its summary in one batch of sixteen. A split hands the want of a filter on. |
| Leaves that were left behind kept ceilings, and stragglers gave them windows. | They keep only their room. The parents took 5.1 MB in place of 5.5. |

## Results
| Minute | Build | Inserts that needed a read | Retries that did | Probes | Unpackings | Parents of `entries`, unpacked |
|---|---|---|---|---|---|---|
| 10 | Splitting ahead alone | 4,639 | 2,040 | 0 | 41,323 | 5.5 MB |
| 10 | Now | 467 | 695 | 3,044 | 55 | 5.1 MB |
| 20 | Splitting ahead alone | 4,925 | 2,889 | 0 | 99,802 | 5.6 MB |
| 20 | Now | 3,338 | **5,595** | 0 | 371 | 5.1 MB |
| 30 | Now | 2,396 | 6,199 | 2,168 | 245 | 8.4 MB |
| 40 | Now | 2,552 | 6,551 | 9,239 | 77,852 | 8.2 MB |
| 50 | Now | 2,454 | 6,678 | **76,442** | 92,895 | 9.9 MB |
| 59 | Now | 2,552 | 6,757 | **179,598** | 108,667 | 8.5 MB |

More retries read their leaf than before, since that leaf is no longer kept packed. They are the largest cause of misses, at 0.018 a
payment. A retry waits for no commit, so we left that. The other causes are splits, at about 0.005, and the filters' false positives.

Once the parents crowd the cache, filters must give way to them. These are the fortieth minute's counts:

| Filters then age | Probes | Unpackings | Misses of parents |
|---|---|---|---|
| As usual | 11,317 | 105,697 | 3,589 |
| **Four times as fast** | 9,239 | 77,852 | 606 |
| Sixteen times as fast | 47,641 | 40,686 | 0 |

## What was not built
**Wrong guess: that the window's form would be the limit.** A window of the highest suffixes, in a form that preserves their order, covers
up to four times the drift by our arithmetic. But it proves nothing of keys that share a suffix, and a jump in the ids blinds it for a while.
The drift was not what ran out first in any case. The parents were, and windows are about a fifth of their contents by arithmetic.

**Wrong guess: that leaves which leave a filter should not count in the score for packing.** Random keys then began to probe much later.

## What is not solved
Parents grow in step, so they split in waves as leaves did, and are half full just after one. Between the 20th and the 30th minute they went
from 5.1 to 8.4 MB with little new in them. Splitting two neighbours into three would keep them at least two thirds full. Beyond that the cache
must grow with the ledger: these runs began with a sixty-fourth of it, and ended with about a two-hundredth.

## Evidence
Half of the simulator's seeds widen a window for every late key. A planted bug, in which the wider ring overwrites keys that it still needs, was caught
within 590 seeds.
