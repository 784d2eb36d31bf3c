# W310: `DROP COLUMN … CASCADE` took a view that PostgreSQL keeps

## How it showed
The view took the whole row of a function or of a join, or gave a function aliases by position, and did not name the column.

## Cause
Such a view depends on all the columns here. The test that turns this into a refusal looked only at tables that stand by themselves in `FROM`.

## Fix
It now looks at row types and at joins with aliases too, so the drop is refused with `0A000`.

## Cost
The drop is refused also if the view reads the column, but only under an alias.

## Test
The schedule "dropping a column takes no view along…" in `crates/server/tests/schedules/stored_sql_under_ddl.txt`.
