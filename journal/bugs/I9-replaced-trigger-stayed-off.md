# A replaced trigger stayed disabled in the partitions

## How it showed
Found by a model testing partitions. The parent showed it as enabled, and it did not fire.

## Cause
The copies kept their own state, while the original lost its.

## Fix
A replacement enables the copies.

## Test
`crates/sql/tests/schedules/partition_trees.txt`.
