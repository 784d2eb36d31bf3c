# A trigger's condition saw swapped columns through the parent

## How it showed
Found by a model testing partitions. `WHEN (is_debit(NEW))` fired for the credit.

## Cause
That of I1: `NEW` had the partition's type and the parent's order.

## Fix
That of I1 ([design](../rules-of-a-write.md)). A condition reads two rows, and both are renumbered.

## Test
`crates/sql/tests/scripts/partition_rows.sql`, and the generated `differential::partitions`.
