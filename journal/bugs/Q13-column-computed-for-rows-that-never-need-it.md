# Q13: a view's column was computed for rows that never needed it

## How it showed
`sum(CASE WHEN qty > 0 THEN price END)` over a subquery with `amount / qty AS price` failed with `22012`. So did a join to such a
view, but only once it had enough rows to read the whole view.

## Cause
The planner computed a column where it was written, beneath whatever read it. PostgreSQL puts the expression in the places that read it.

## Fix
`sql/src/plan/late.rs` finds the expression behind a column that could fail. A join computes it after joining, under a test that the side
had a row if the join is an outer one, and a condition on
joined rows computes it itself. A `CASE`, `COALESCE`, `AND`, `OR` or `FILTER` takes it into its branches, also in an
`UPDATE`'s assignments and in `RETURNING`, and so does each clause of a `MERGE`. Volatile expressions stay
where they are, and so do those of a hundred nodes or more, and nothing leaves a `security_barrier` view.

A subquery's outer values are computed before it runs, so at first a `CASE` or a `WHERE` inside it did not guard them. The planner now
writes such a value's expression into the subquery, which takes the columns that it reads instead. A `WITH` query inside the subquery is
shared and is not rewritten, so a value that it reads is still computed first.

## Cost
As in PostgreSQL, such an expression is now computed for each row of a join, and for each branch or row of a subquery that reads it.

## Test
`crates/server/tests/scripts/late_columns.sql`.
