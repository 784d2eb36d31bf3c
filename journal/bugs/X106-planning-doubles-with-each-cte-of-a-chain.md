# X106: planning time doubles with each CTE that reads the one before it twice, and a timeout does not end it

Found by a model testing limits and large inputs.

## How it showed
**Promise:** `docs/sql-limits.md`: statements work within the table of sizes, and timeouts take effect "within milliseconds, during parsing and planning too". **Needs:** plain use.
**Shows:** 40 CTEs on one row, each `select x from prev union select x from prev`. PostgreSQL 15 answers in 16 ms. Here it is still planning 20 s after its timeout (2 of 2). It takes 0.3 s for 22 steps and 1.3 s for 24, so about a day for 40.
A chain of self-joins ends 1.5 to 5.5 s after its timeout (4 of 4). Those of `EXCEPT` and `EXISTS` do not answer either. 0.1.0 has it too.
**Control:** if each step reads the table in place of the second mention, both take under 0.1 s.

## Cause
`of_query` in `crates/sql/src/statement/prefetch.rs`, and `add_trees` in `crates/planner/src/plan/join_method.rs`, enter a CTE at each mention and have no checkpoint. `outline` and `PlanNode::find` keep a set of what they have seen.

## Fix
Both use the one walk in `plan/walk.rs`, as `outline` and `find` now do.

## Test
`shared_plans::chained_ctes_are_each_visited_once`, which runs and explains each shape, 40 deep, in six kinds of statement.
