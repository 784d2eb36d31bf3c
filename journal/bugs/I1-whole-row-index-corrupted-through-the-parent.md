# A write through the parent corrupted a partition's index on its whole row

## How it showed
Found by a model testing partitions. With the columns in another order, a unique index took duplicates and kept
entries of deleted rows.

## Cause
The leaf's expressions were bound over a copy of its definition that had the parent's order of columns, so its whole
row had the wrong shape.

## Fix
They are bound over the leaf itself, and the compiled rules are then pointed at the parent's row
([design](../rules-of-a-write.md)).

## Test
`crates/sql/tests/scripts/partition_rows.sql`, and the generated `differential::partitions`.
