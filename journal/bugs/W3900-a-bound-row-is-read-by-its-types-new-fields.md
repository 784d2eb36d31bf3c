# W3900: a bound row is read by its type's new fields

Found by a model testing drivers and rights.

## How it showed
A prepared statement with a row, or an array of rows, for a parameter waits for a migration of that row's table, and then stores its amounts in the wrong columns.
`INSERT … SELECT … FROM unnest($1::pay[])` behind `ALTER TABLE pay DROP legacy, ADD fee int` stored a debit of 0 and a credit of 100, where PostgreSQL stores 100 and 7.
With `($1::pay).debit`, a plain `DROP COLUMN` is enough. Both showed with asyncpg. So did `ALTER TYPE` between a Bind and its Execute, with no wait.
When only the number of fields changes, as by `ADD COLUMN`, the form with `unnest` fails with `42804`, which no client retries.
0.2.0 has it too.

## Cause
`Session::bind` decodes the parameters by the types of that moment. `start_plan` in `sql/src/session/run.rs` compiles the statement again after the wait, and runs it with the old `portal.params`, whose fields it takes by position. `execute_prepared` takes the same path.

## Fix
A portal that must be compiled again fails with `40001` if a parameter's type has other fields, or has renamed a label, since the parameter was read.

## Test
`a_parameter_does_not_outlive_a_change_of_its_type` in `crates/server/tests/server/driver_habits.rs`.
