# N113: Row security and column privileges shipped after a partial review

Found by a model reading the project's records.

## How it showed
Row security and column privileges shipped after a partial review. Sizes, page counts and `pg_stat_…` are admitted to tell of hidden rows, and a `security_barrier` view leaks through its own failing casts.
Recorded: the note on the release; `docs/security.md`.

## Cause
A comparison with a view's column passed the barrier as leakproof. Beneath it the column was replaced by its expression, which was then tested ahead of the view's joins and subqueries.

## Fix
A condition stays above the barrier if it reads a column that is computed in a way which is not leakproof, also through `UNION ALL` and `WITH`.
The cost is that such a condition no longer uses an expression index beneath a barrier view.

Sizes, counts of pages and `pg_stat_…` still tell that hidden rows exist. So they do in PostgreSQL, whose manual (41.5) says that a barrier does not close such channels.

## Test
`guards::a_barrier_views_cast_meets_no_row_that_its_join_hides`, and `crates/sql/tests/scripts/hidden_rows.sql`.
