# Z10: a low estimate turns `EXISTS` into a set that cannot spill, and the query fails with `53200`

Found by a model testing the planner and values.

## How it showed
**Promise:** docs/sql-limits.md, "Sorts, groups, joins … spill to disk". Its exceptions have "the set under `IN (subquery)`", and not `EXISTS`. **Needs:** plain use, with the default memory settings.
**Shows:** on nine million rows, `SELECT count(*) FROM entry a WHERE EXISTS (SELECT FROM entry b WHERE b.ride = a.ride AND sign(b.amount) = 1)` gets `53200` (3 of 3). With `client_memory_mb = 64`, a million text keys are enough, and `EXPLAIN` shows `rows=1` for the subquery. **Control:** `b.amount > 0`, which passes the same rows, gives 9,000,000.

## Cause
`Estimator::origin` in crates/planner/src/plan/estimate.rs takes `f(column) = constant` to be as rare as an equality on the column, for any function outside `QUICK_FUNCTIONS`. `plan_semi_join` in semi_join.rs trusts that against `MAX_COLLECTED_ROWS`, and `collect_set` has no way back. The same estimate made a join hold a million rows of one key rather than the other side's 2,000, and fail likewise.

## Fix
An `EXISTS` that starts from the inside is now an inner join with the subquery's distinct keys. Grouping spills, and the join changes from look-ups to hashing or merging as it
runs, so no estimate is trusted. A merge join also spills the rows of one key. The estimate itself is unchanged: a better guess would only have moved the failure.

## Test
`small_budget::an_exists_that_finds_far_more_rows_than_expected_spills` and `small_budget::the_rows_of_one_key_of_a_join_spill`.
