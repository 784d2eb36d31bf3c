# W314: a bound body with `DELETE … USING` blocked every change of columns

## How it showed
After the fix of W311, `ADD COLUMN` failed with `0A000` on any table that such a body named. So it did if the body had an alias on a join.

## Cause
The search for names took the tables in a `DELETE`'s `USING` for a join's list of columns, and each for a star. A join's alias counts as a star for views.

## Fix
Only a join's `USING` names columns, and a body's test passes over a join's alias. The body is still bound again and compared.

## Cost
None.

## Test
The schedule "neither DELETE USING nor…" in `crates/server/tests/schedules/stored_sql_under_ddl.txt`.
