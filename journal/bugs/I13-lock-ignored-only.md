# `LOCK TABLE` ignored `ONLY`, and stopped readers of other partitions

## How it showed
Found by a model testing partitions. Reads waited that do not wait in PostgreSQL.

## Cause
`ONLY` was never read, and ancestors were locked in the full mode.

## Fix
`ONLY` leaves the partitions out. Ancestors are locked in `EXCLUSIVE` mode at most, as for DDL. So a read through an
ancestor does not wait for a locked partition either, which docs/partitions.md lists.

## Test
`crates/sql/tests/schedules/partition_trees.txt`.
