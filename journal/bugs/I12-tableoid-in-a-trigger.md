# `tableoid` in a trigger or a check was said not to exist

## How it showed
Found by a model testing partitions. It got `42703`.

## Cause
Only a query's relations have that column.

## Fix
It is refused with `0A000`, and the hint names `TG_RELID`. Supporting it would be a new feature.

## Test
`crates/sql/tests/schedules/partition_trees.txt`.
