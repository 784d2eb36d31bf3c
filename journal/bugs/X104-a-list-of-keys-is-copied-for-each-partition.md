# X104: on a year of daily partitions, a look-up of 5,000 keys takes five times the budget and is then refused

Found by a model testing limits and large inputs.

## How it showed
**Promise:** `docs/sql-limits.md`: a statement may have "five million expression nodes", and planning is charged. No limit on a plan is stated. **Needs:** plain use.
**Shows:** on 365 partitions, `(id, day) IN (…)` with 5,000 pairs grows the writer by 1.3 GB, and fails with `54001`, "the statement's plan is too large". `id IN (…)` with 30,000 ids is refused too (2 of 2). With 1,000 pairs it takes 284 MB and gets `53200`.
**Control:** on a table that is not partitioned both answer, and the first takes 46 MB.

## Cause
`scan_partitions` in `crates/planner/src/plan/partitions.rs` clones the filter and the range for each leaf, with no checkpoint in that loop, and counts each copy against `MAX_PLANNED_NODES`.

## Fix
The leaves' scans share one filter and one range, and the loop has a checkpoint.

## Test
`small_budget::partitions_share_their_conditions_and_their_list_of_keys`.
