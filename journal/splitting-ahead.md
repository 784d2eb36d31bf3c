# Splitting leaves ahead of the inserts

**Decision.** The blind write that leaves a leaf nearly full also sends for it, and a later round of the applier splits it
while inserts go on blind. A bulk load fills each leaf to between 84 and 96%, so that its leaves do not all split together.

## The problem
With [blind writes](blind-writes.md), the only read that a rising key still needed was the one before a split, and the transaction
that found the leaf full waited for it. A load left every leaf 90% full, so all riders' leaves ran out of room at about the same
time. On 10 GB the p99 of that wave reached 158 ms, and [on 100 GB](measurements-100-gb.md) the writer fell seconds behind.

## Options
| Option | For | Against |
|---|---|---|
| Start a new leaf blind, if the key is above all of the old one's | No read at all | A summary bounds the keys' later columns and not whole keys, and most leaves hold the end of one account and the start of the next. A key that came late would find the old leaf full. It does nothing for random keys. |
| The transaction sends for the leaf and does not wait; the applier splits it if it has come | Hardly any code | The leaf must come within one batch. When storage is slow, each read is wasted and is made again. |
| A task that splits leaves through commits of its own | It is ordered like any other | It needs locks against `DROP` and against a spilled commit's gate. |
| **The applier sends for the leaf, and splits it in a later round that has rows of the same tree** | It serves any key, needs no new record or lock, and proves nothing | A leaf is split with room for two more rows left. A tree that falls idle wastes the read. |

Only the last was built. To spread the wave there were two ways. A margin that differs from leaf to leaf wastes room for ever, and
would split a leaf again for the first key that came late to it. An uneven load costs no room, and spreads the wave twice as wide.

## Measurements
These are counts from a tenth of the benchmark's size: 20,000 riders with 600 rides, a cache of 15 MB, and 6,000 payments a second.
The machine was very busy, so no wait means anything. Each column is a minute, or 360,000 payments. The second build still filled
leaves to between 83 and 97%, and kept room for three rows.

| Minute | 1 | 2 | 3 |
|---|---|---|---|
| Splits in `entries`, before | 3,235 | 8,195 | 15,077 |
| After | 8,028 | 7,454 | 7,335 |
| Inserts that waited for a read because of room, before | 2,247 | 7,123 | 14,106 |
| After | Under 20 | Under 20 | Under 20 |

**Wrong guess: that the applier itself often waited for a page.** It did so once or twice a minute, before and after.

## At full size
This is one run of `scripts/benchmark.py --rides 600 --seconds 370 steady` on an otherwise idle EPYC with 32 cores. It had the changes of
[drift over an hour](drift.md) too, and temporary counters. It averaged 60,005 payments a second, with 0.013 misses and 0.002 probes a payment. The
wave lasted about four minutes, at 900 to 1,500 misses a second, and 300 to 400 followed it. In no minute did 20 inserts read a leaf for lack of
room, and the applier waited for a page 18 times in six minutes. The 1,000 clients ended within 4% of each other.

**The p99 missed its target by far, at 4.5 s.** For 40 s the host withheld 6 to 7 cores, and the writer fell 5 s behind. From the 220th second to
the 300th it withheld almost none, and each 10 s had a p99 of 6 to 8 ms. But from the 40th to the 100th, in the wave, it withheld only 0.3 cores and the
p99s were 10 to 63 ms. The stages' own p99s were at most 4 ms then, and we have not found the cause. Four of the last seven windows were also
between 12 and 40 ms.
