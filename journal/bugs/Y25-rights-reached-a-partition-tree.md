# Rights on one table reached its partition tree

## How it showed
Found by a model testing rights. `TRIGGER` on a parent put a trigger on its partitions, and `UPDATE` on a partition
locked out the parent's readers.

## Cause
Only the named table was checked, and ancestors were locked in the full mode.

## Fix
A row trigger needs `TRIGGER` on every partition. The lock is mended with I13.

## Test
`partition_rights.txt` and `partition_trees.txt`, in `crates/sql/tests/schedules`.
