# Z11: a sort that spills for want of memory then fails with `53200` in its merge

Found by a model testing the planner and values.

## How it showed
**Promise:** docs/sql-limits.md, they "spill to disk past `work_mem`, or once half of the budget is used". **Needs:** plain use, with a small or half-used budget, or a small `work_mem`.
**Shows:** with `client_memory_mb = 64` and no other session, a `GROUP BY` of seven million keys gets `53200` (3 of 3). So, once, did an `ORDER BY` of a million 256-byte texts with `work_mem = '64kB'`. **Control:** `work_mem = '8MB'` gives 7,000,000.

## Cause
`Sorter::finish` in crates/sql/src/exec/spill/sorter.rs merges all runs in one pass, at 64 KB each. When memory is short, here through the query's own hash table, runs are 256 KB, so the merge needs a quarter of all that was spilled. docs/parallel.md admits the single pass only for index builds, at 100 GB.

## Fix
A merge takes as many runs as there is memory for, counting a run's longest record. If that is not all, neighbouring runs are first merged into a new file, which needs the disk twice.

## Test
`small_budget::a_sort_with_more_runs_than_fit_merges_them_in_passes_and_keeps_ties_in_order`.
