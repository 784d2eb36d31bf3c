# M4: the star in a view of `SELECT * FROM f()` grew

## How it showed
If `f` returned a table's rows, then after `ADD COLUMN` a materialized view of it could never be refreshed. A plain view was dumped with its
star, and after a restore showed the new column to its readers. `(t.*).*` grew in the same way.

## Cause
The star was allowed to grow, since the reader of a view cuts extra outputs off. A refresh and a dump do not.

## Fix
When such a view is made, the columns' names are written in place of the star (`without_stars` in `sql/src/ddl/definition/view_rows.rs`). Under any
other star that would grow, `ADD COLUMN` is refused with `0A000` by [the guard](M12-ddl-changed-what-stored-sql-means.md).

## Cost
A view that was made earlier still has its star, so it must be made again before such a column can be added.

## Test
The schedules about what does not grow in `crates/server/tests/schedules/stored_sql_under_ddl.txt`.
