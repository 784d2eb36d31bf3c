# How full a new index's leaves are

**Decision.** `CREATE INDEX` fills leaves unevenly, as other loads already did. Any load leaves those of random keys between 56 and 96% full, so that they
do not split in one wave. In a test of the engine their splits still peak at about twice their later rate. That makes such an index about a quarter larger when it is new, by arithmetic.

## The problem
With UUID keys, the [p99 of 864 ms](storage-filters.md) came from the two periods in which misses and probes without a filter peaked together, and the applier
did not wait for pages in that run. Uniform keys fill all leaves in step. So they all split together, which doubles the index and its filters.

**Wrong guess: that [the uneven fill of loads](splitting-ahead.md) covered indexes.** We first widened it for random keys, and a race of two clusters gave the same counts
to within 4%. The rows of a new index reach the applier in small pieces, which it packed itself, each leaf to exactly 90%.

## Options
These are arithmetic.

| Fill | Leaves that split as the index grows by 1%, of 100 at 90% | Size when new |
|---|---|---|
| 90% | All of them within a few percent of growth | 1 |
| 84 to 96% | 6.7, and then none | 1 |
| **Room for 4 to 80% more, drawn evenly** | 1.6 | 1.28 |

The last is chosen only where neighbouring keys differ at least eight bytes before the end of their first column. That is true of UUIDs, hashes and most names.
[A later change](prepaid-room.md#telling-random-ids-from-times) takes in random numbers, and later columns. It is also true of UUIDs that begin with the time, and of an index that is never written to again, and there the room is wasted.

## Measurements
In a test of the engine, 300,000 random keys took 1,200 leaves at 90%, and 530 of those split while the second 15,000 keys were added. Now no such step splits a sixth of them.

These are misses for a payment on 10,000 riders with caches of 10 MB and 400 clients, from a cold start. The two runs were on a busy machine at different times, and
its load differed too much for their rates or latencies to be compared. The counts of payments are rounded.

| Fill of the index | Misses a payment, and the payments made by the end of each period |
|---|---|
| 90% | 0.062 (210,000), 0.134 (500,000), 0.079 (740,000), 0.036 (1,010,000) |
| 56 to 96% | 0.081 (600,000), 0.048 (1,330,000), 0.045 (2,160,000), 0.041 (2,830,000) |

Over the first million payments that is only about a sixth fewer misses, and the second run's periods are too long to show whether a peak remains. At a quarter of the size,
[one short run](measurements-aged-ledger.md#at-c51d073) then had a p99 of 43 ms, against a target of 20.
