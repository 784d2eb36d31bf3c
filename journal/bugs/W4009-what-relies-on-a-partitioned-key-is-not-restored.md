# W4009: what relies on a partitioned key is not restored

Found by a model testing dumps and the runbook.

## How it showed
A materialized view or bound body that relies on a partitioned table's primary key is not restored.
Grouping by the key is refused, and an upsert gets "lacks an index". The dump creates them before it attaches the partitions' indexes.

## Cause
`table` in `planner/src/bind/from.rs` hides the key while it is invalid, and `leaf_index` in `planner/src/plan/partitions.rs` fails as the body is planned.

## Fix
None yet. Create them after the restore.

## Test
`checks/known-bugs/W4009-what-relies-on-a-partitioned-key-is-not-restored.py`.
