# Q27: a `BEGIN ATOMIC` body with `ON CONFLICT` did not come back from its dump

## How it showed
The restore failed with `42704` if the body named a constraint, and with `42P10` if it named columns.

## Cause
A dump makes routines before keys, unless `pg_depend` says that one needs a key. The body recorded no such dependency. And where
PostgreSQL looks for an arbiter by its columns only when the statement runs, we also did when the body was stored.

## Fix
A body depends on the constraint that it names, and `pg_depend` shows that. Storing a body no longer needs an index on the columns.
At first that held only with `check_function_bodies` off, as in a restore. The check of a SQL function's body now lets it pass too.

## Cost
As in PostgreSQL, that constraint can now be dropped only with `CASCADE`. Renaming it is refused. A routine that an earlier build stored
lacks the dependency until it is made again.

## Test
`a_dump_restores_bound_bodies_that_upsert` in `crates/ledgerline/tests/cluster/tools.rs`, and the schedules about upserts in
`crates/server/tests/schedules/stored_sql_under_ddl.txt`.
