# W309: `LIKE` copied a check on the whole row

## How it showed
Every insert into the new table then failed with `42P01`.

## Cause
The check's text knows the row by the name of the model table.

## Fix
It is refused with `0A000`, as in PostgreSQL, and so is such an index.

## Cost
None.

## Test
The schedule "a check on the whole row is not copied to another table" in `crates/server/tests/schedules/stored_sql_under_ddl.txt`.
