# M7: a check did not follow its column's new type

## How it showed
With `ok(int)` and `ok(bigint)`, a change to `bigint` under `CHECK (ok(a))` led to `42883`. After a change from `numeric` to `int`, the check
still called the old overload. A check on `to_hex(a)` was not tested again when `int` became `bigint`, though rows then broke it.

## Cause
A stored call chooses only among the functions that it used when it was stored. Checks were tested only if the table was rewritten.

## Fix
`ALTER COLUMN … TYPE` has the calls in the column's checks and indexes choose again among the overloads of their schemas, and stores
the result (`choose_again` in `sql/src/ddl/stored.rs`). If the type differs and nothing is rewritten, it tests the column's valid checks.

## Cost
Widening an integer under a check now reads the whole table while it holds its lock.

## Test
The three schedules about a check and a new type in `crates/server/tests/schedules/stored_sql_under_ddl.txt`.
