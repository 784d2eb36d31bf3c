# L12: a `TRUNCATE` that includes a partitioned table with a foreign key stops an import for good

Found by a model testing imports and change streams.

## How it showed
**Promise:** docs/replication.md, "The source stays in use". It says that a key can refuse a `TRUNCATE`, but here both sides have the same keys, and every table that they tie together is emptied. **Needs:** plain use.
**Shows:** The source runs `TRUNCATE batches, entries`, where the partitioned `entries` references `batches`. The subscription stands at that transaction with `0A000` (2 of 2). **Control:** `entries` is not partitioned.

## Cause
the stream names only partitions, and `Applier::truncate` passes them to the `TRUNCATE` of `ddl/drop.rs`, which demands the root too.

## Fix
None yet.

## Test
`checks/known-bugs/L12-truncate-with-a-partitioned-child-stops-an-import.py`, which is expected to fail.
