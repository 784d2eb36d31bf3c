# X105: a query of nested subqueries spins beyond the reach of a timeout or `pg_terminate_backend`, and keeps its locks

Found by a model testing limits and large inputs.

## How it showed
**Promise:** `docs/sql-limits.md`: "Cancels and timeouts take effect within milliseconds". **Needs:** plain use, by any role that may read one table.
**Shows:** `select min(x) + max(x) x from t where x >= (select x from (…) s)`, nested 40 deep, on one row. PostgreSQL 15 answers in 10 ms. Here it is still running 19 s after its timeout and 15 s after `pg_terminate_backend`, and `ALTER TABLE t` gets `55P03` (2 of 2).
`(select …) BETWEEN`, `(select …) IN (a, b, c)`, `(x, x) >= (select …)` and a subquery that names an outer subquery's result twice hang in the same function. For that last form the time doubles at each level, and is 1.2 s at 22, so days at 40. 0.1.0 cancels it on time.
**Control:** with `min(x)` alone it answers at once.

## Cause
`needs_only_a_snapshot` in `crates/planner/src/plan/divisible.rs` walks a shared subplan once for each mention. `is_divisible` is first called from `crates/sql/src/exec/mod.rs` and `aggregate.rs`, outside `interruptible`, where a checkpoint does nothing. `has_stable_call` has the same shape.

## Fix
Each node keeps its answer to `needs_only_a_snapshot`. The other passes over a plan go through `plan/walk.rs`, which visits a shared part once and has a checkpoint.
`has_effects` in `guards.rs` had the same shape over volatile subqueries, and now keeps a set.

Some 45 other nested shapes were then tried, 40 deep. Those that still double copy an expression, a `NOT MATERIALIZED` CTE, or the subquery by which
`key IN (…)` prunes partitions, or must run a volatile subquery twice. Each ended with `53200`, `54001` or its timeout.

## Test
`shared_plans::nested_subqueries_are_each_visited_once`, which runs and explains each shape, 40 deep, in six kinds of statement.
