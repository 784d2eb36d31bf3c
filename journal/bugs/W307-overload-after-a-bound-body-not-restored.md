# W307: a dump with overloads and a bound body did not restore

## How it showed
With `f(bigint)`, `f(integer)` and a function `b` whose `RETURN` called one of them, the restore failed with `0A000`, and the other overload
was missing. A dump makes `b` as soon as the overload that it calls exists.

## Cause
Adding an overload of anything that a bound body or a materialized view called was refused, from a time when those chose among all overloads
at each run. They have since been confined to the functions that they were stored with.

## Fix
The refusal is gone.

## Cost
None.

## Test
The schedule "a new overload takes no call from a bound body or a materialized view" in `crates/server/tests/schedules/stored_sql_under_ddl.txt`.
