# W101: a routine could choose its isolation level after an expression

## How it showed
After a routine's `COMMIT`, `n := 1; SET TRANSACTION ISOLATION LEVEL …` succeeded. PostgreSQL fails with `25001`.

## Cause
An expression that needs no plan did not count as the transaction's first query.

## Fix
It now does, and so also takes the snapshot of a `REPEATABLE READ` transaction, as in PostgreSQL.

## Cost
One test of a flag for each expression.

## Test
The last statement of `crates/server/tests/scripts/routine_commits.sql`.
