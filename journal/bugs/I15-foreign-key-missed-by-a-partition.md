# A partition's DDL missed the foreign keys to its ancestors

## How it showed
Found by a model testing partitions. `ON COMMIT DELETE ROWS` left an orphan.

## Cause
It looked only for keys that name the table itself.

## Fix
It asks `Catalog::keys_into`. So do `SET UNLOGGED` and `DISABLE TRIGGER ALL`, which had the same fault.

## Test
`crates/sql/tests/schedules/partition_trees.txt`.
