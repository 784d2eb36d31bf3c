# `LOCK TABLE` missed a partition that was added while it waited

## How it showed
Found by a model testing partitions. Another session wrote to that partition under the lock.

## Cause
A later pass skipped a name that still had the same oid.

## Fix
A pass compares the whole list of tables and modes, which covers a view's sources too.

## Test
`crates/sql/tests/schedules/partition_trees.txt`.
