# X102: a plain `EXPLAIN` of a query of 2 kB takes all memory, and ignores its timeout

Found by a model testing limits and large inputs.

## How it showed
**Promise:** `docs/sql-limits.md`: planning is charged, and "`53200` fails only the statement that asked for the memory". **Needs:** plain use, by any role.
**Shows:** 30 CTEs, each `select x from prev where x >= (select avg(x) from prev)`. With a timeout of 1 s, `EXPLAIN` has grown the writer by 2 GB after 3 to 5 s (2 of 2). So does `EXPLAIN` of a select list that names one constant of 5 MB 1,000 times.
**Control:** the query itself answers in 10 ms.

## Cause
`Explain::node` in `crates/planner/src/plan/explain.rs` writes a CTE or a subplan out again at each mention. `Request::answer` in `crates/sql/src/statement/explain/mod.rs` builds the steps and the document outside `pure`, so nothing charges or cancels them.

## Fix
A CTE's or a subplan's steps are shown under its first mention only. The steps and the text are built under `metered`, with checkpoints.
A select list is written only for `VERBOSE`, which alone shows it.

## Test
Both tests of `shared_plans`, and `small_budget::the_text_of_explain_is_charged`.
