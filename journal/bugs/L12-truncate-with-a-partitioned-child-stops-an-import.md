# L12: a `TRUNCATE` that includes a partitioned table with a foreign key stops an import for good

Found by a model testing imports and change streams.

## How it showed
**Promise:** docs/replication.md, "The source stays in use". It says that a key can refuse a `TRUNCATE`, but here both sides have the same keys, and every table that they tie together is emptied. **Needs:** plain use.
**Shows:** The source runs `TRUNCATE batches, entries`, where the partitioned `entries` references `batches`. The subscription stands at that transaction with `0A000` (2 of 2). **Control:** `entries` is not partitioned.

## Cause
the stream names only partitions, and `Applier::truncate` passes them to the `TRUNCATE` of `ddl/drop.rs`, which demands the root too.

## Fix
For a subscription, a partitioned table that references an emptied one counts as named once all its leaves are. A leaf that only the subscriber has still refuses. Adding the root to the statement would have emptied such a leaf.

## Test
`partitions_are_emptied_together_with_the_tables_that_they_reference`, in `crates/server/tests/server/subscription_rules.rs`.
