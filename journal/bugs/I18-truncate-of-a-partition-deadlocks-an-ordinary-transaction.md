# I18: a lone TRUNCATE of a partition makes an ordinary transaction fail with 40P01

Found by a model testing partitions.

## How it showed
**Promise:** docs/sql.md: PostgreSQL's answer. docs/partitions.md admits only that such DDL keeps writers out. **Needs:** an operator's step.
**Shows:** a transaction inserts into this month through the parent. `TRUNCATE` of last month begins. The transaction reads last month, and gets `40P01`. In PostgreSQL both succeed (2 of 2). **Control:** the `TRUNCATE` comes first.

## Cause
`crates/sql/src/ddl/access.rs`, `lock_all`, holds the partition while it waits for the ancestors. All DDL on a partition goes through it.

## Fix
None yet.

## Test
`checks/known-bugs/I18-truncate-of-a-partition-deadlocks-an-ordinary-transaction.py`, which is expected to fail.
