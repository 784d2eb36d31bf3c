# W312: aliases on a join still shifted if a function was in it

## How it showed
A view or a bound body over `(f() CROSS JOIN …) AS j(a, b, c, d)` showed the neighbouring column, with no error, once the table whose rows
`f` returns had lost or gained a column.

## Cause
The guard of W306 compares the columns that the text reads. It knows nothing of a subquery's columns, and ignores a table's in a view, so a
shift from one of those to the next went unseen.

## Fix
Every column that a join's aliases rename counts as read (`note_by_position`), so the guard sees the function's column come or go.

## Cost
Such DDL is refused with `0A000`, where PostgreSQL follows it.

## Test
The schedule "aliases on a join do not shift…" in `crates/server/tests/schedules/stored_sql_under_ddl.txt`.
