# W70: a column that went with a temporary function was dropped unnoticed

## How it showed
A generated column may call a temporary function, and is then dropped at `DISCARD TEMP` or when the connection ends. After that a view of
the table failed with `42703`, and a `BEGIN ATOMIC` body that inserts by position put a value in the wrong column.

## Cause
`drop::quietly` removed columns without the step that brings stored SQL up to date and guards its meaning. M6 had added that only to `DROP`.

## Fix
Both ways of dropping share that step. If it refuses, `DISCARD TEMP` fails with `0A000`. The temporary schema of a connection that has ended
then stays, with the column, until what needs the column is dropped. Other schemas are still tidied away.

## Cost
PostgreSQL drops such a body with the column. Here its owner must.

## Test
The two schedules about temporary functions in `crates/server/tests/schedules/stored_sql_under_ddl.txt`, and
`a_column_that_stored_sql_needs_outlives_its_session_and_does_not_stop_tidying` in `crates/server/tests/server/security.rs`.
