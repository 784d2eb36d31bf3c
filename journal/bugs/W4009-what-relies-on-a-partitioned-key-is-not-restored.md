# W4009: what relies on a partitioned key is not restored

Found by a model testing dumps and the runbook.

## How it showed
A materialized view or bound body that relies on a partitioned table's primary key is not restored.
Grouping by the key is refused, and an upsert gets "lacks an index". The dump creates them before it attaches the partitions' indexes.

## Cause
`table` in `planner/src/bind/from.rs` hides the key while it is invalid, and `leaf_index` in `planner/src/plan/partitions.rs` fails as the body is planned.

## Fix
`GROUP BY` takes the primary key from the table's definition, and not from the indexes that can be read. A body that is only
being stored leaves an invalid arbiter to its run.

## Test
`crates/server/tests/server/dumps.rs`: `what_relies_on_a_partitioned_key_is_restored_before_the_key_is_valid`.
