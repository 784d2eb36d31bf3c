# Keys that come late: filters of evicted leaves

**Decision.** A leaf that takes keys for which its summary has no proof leaves a Bloom filter of its keys in the
writer's cache when it is evicted (574d69f, rule R14). Windows in the parents stay small, inner pages are packed when they
crowd the cache, and a key that neither can vouch for is [probed](probes.md). Replies are also woken fairly,
which removes most of the disorder that the writer itself caused.

## The problem
With [blind writes](blind-writes.md) alone, 60,000 payments a second held for 270 s on the aged ledger. Misses then rose from
0.1 to 1.0 a payment, and nobody knew why. We counted them by tree and level, at a fifth of the size: 40,000 riders, a cache of
30 MB, and 12,000 payments a second offered. The machine was busy, so only the counts mean anything. Each row is 15 s, or
about 180,000 payments.

| Seconds into the run | Leaves of `payments` | Leaves of `entries` | Parents of `entries` |
|---|---|---|---|
| 60 | 0 | 1,226 | 0 |
| 135, in the wave of splits | 1,116 | 20,943 | 0 |
| 195 | 13,535 | 11,491 | 25 |
| 210 | 40,439 | 22,396 | 2,931 |
| 300 | 60,025 | 45,110 | 50,395 |

**Wrong guess: that the trouble began in `entries`.** It began in `payments`, whose key has one column. We had taken such keys to
go either to the end of the tree or anywhere at all. But each client counts its own ids, and the counters drift apart. A slow
client inserts into leaves that the others left long ago, waits for a read each time, and so falls further behind. Its leaves then
crowd the parents out, and every insert costs two reads. Ids from application servers with skewed clocks, or from a queue that is
replayed, are disordered in the same way.

## Options
| Option | For | Against |
|---|---|---|
| A filter in the leaf's summary | It survives a failover. | It is logged with each insert, and stays in the parent for ever. The parents would be nine times as large. |
| One filter of each tree's recent keys | About 1.3 bytes a key, against 12 or more in windows | It needs the highest key that the tree had when the filter began, which no page holds. One huge id ends it. |
| Larger windows | They exist already. | They do nothing for a key of one column, and a few slow clients make every leaf's window grow. |
| **A filter in the cache, in place of the evicted leaf** | No format, no log, and the clock drops what is not used. | A new writer reads each such leaf once. |

The sizes are arithmetic. Only the last two were built.

## What it took to make it hold
The filter alone only moved the collapse. Each step below came from the counts of the one before.

| Step | What the counts then showed |
|---|---|
| Filters, and inner pages packed once they fill two thirds of the cache (bfa0357) | At 270 s, a twentieth of the misses. But the parents had grown from 880 pages to about 3,000. The clock turned so fast that a filter lived for seconds, and parents were missed again from 285 s. |
| Filters age slowly whatever the clock does, and windows grow only as far as needed (b54a778) | At full size on a quiet machine, 60,000 a second held for 450 s, and then fell behind: 55,750 on average. |
| Windows of at most 32 keys, not 256, with probes for later keys (5cf970b) | Parents were hardly missed in ten minutes. But there was nearly one unpacking a payment, since drivers' leaves were kept packed. |
| A leaf that is wanted only for inserts leaves its filter at once, and is not packed (adb8b82) | At 150 s, a nineteenth of the unpackings and a third of the probes. |

**Wrong guess: that a window which doubles on a late key finds its right size.** It finds the size that suits the slowest
client, in every leaf. Memory in the parents cannot be evicted leaf by leaf, so it must be bounded. What may grow with the workload
belongs where a clock can drop it.

**Wrong guess: that revising a summary is cheap.** On separate machines, two fifths of the applier's first thread went into passes over
the cities' leaves, which stay cached and take a late key all the time. A window is now resized only if its leaf has been idle.

## Why the clients drifted
**Wrong guess: that the drift was the load generator's, and had to be lived with.** We looked at it last, and should have looked first.
After 340 s the 200 clients had made between 17,862 and 25,278 calls each, in sixteen distinct groups, and the same groups were still
gaining. The writer keeps waiting replies in sixteen lists, and woke them in a fixed order. On a busy machine that takes long enough for
the first list's clients to make half as many payments again as the last's. The lists now take turns (37fcceee), and after 100 s the
clients were within 2% of their median.

That one line does more for this benchmark than all of the above, since the benchmark's clients count their own ids. It does nothing for ids
that are disordered for reasons of their own, so the filters stay. The counts above were all taken before it, and show how the filters fare
when clients are up to two minutes apart.

## Evidence
The simulator catches a blind key that is left out of a filter within 194 seeds. It did not catch a filter that answers an older
snapshot, in over 1,000 seeds, because a split and an eviction must both fall between two reads. A test of the engine sets that order
up, and fails with the bug. [The aged ledger's runs](measurements-aged-ledger.md) have the figures at full size.

## At full size
At 9fd9e66f, on a quiet machine, 60,000 payments a second held for the ten minutes, with 0.055 misses and 0.099 probes a payment. The p99 was 24.8 ms,
against a target of 20. That is one run.

In that run probes also rose steadily from the sixth minute, to 25,000 a second at the end. [Drift over an hour](drift.md) has the cause, and what
remains.
