# W315: `DROP COLUMN … CASCADE` still took a view that PostgreSQL keeps

## How it showed
The view took the table's whole row, and had a star, or the column's name, that belonged to another source.

## Cause
Whether the view names the column was judged by spelling, which erred towards dropping the view (W310).

## Fix
The view is also bound, and goes only if that shows it to read the column. Otherwise the drop is refused with `0A000`.

## Cost
Such a view is bound once more when a column is dropped.

## Test
The schedule "dropping a column takes no view along for the sake of…" in `crates/server/tests/schedules/stored_sql_under_ddl.txt`.
