# S21: `CREATE AGGREGATE` says that a `VARIADIC` step does not exist

Found by a model testing the newer SQL features.

## How it showed
**Promise:** the SQL promise. **Needs:** plain use.
**Shows:** `CREATE AGGREGATE items(VARIADIC int[])` with the step `step(int, VARIADIC int[])` gets `42883`. It works in PostgreSQL (2 of 2). **Control:** no `VARIADIC`.

## Cause
crates/planner/src/bind/user_aggregate.rs, `support_call`, binds the step as an ordinary call, which expands `VARIADIC`.

## Fix
A step is chosen with its variadic parameter as an array.

## Test
`crates/sql/tests/scripts/accepted_definitions.sql`.
