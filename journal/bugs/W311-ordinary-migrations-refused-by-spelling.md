# W311: ordinary migrations were refused because of how stored SQL was spelt

## How it showed
No column could be added to a table that a `RETURN …` or `BEGIN ATOMIC` body read, if the body multiplied anything or had the column's name inside
a longer word. A column named `at` could not change its type under a check.

## Cause
The body was searched for `*` and for the name as plain text. The word `at` was taken for `AT TIME ZONE`.

## Fix
Both tests look at tokens now. A body that passes is still bound again and compared (W305), so this lets no change of meaning through.

## Cost
None.

## Test
The schedules "a column that a bound body does not read…" and "a column named at…" in `crates/server/tests/schedules/stored_sql_under_ddl.txt`.
