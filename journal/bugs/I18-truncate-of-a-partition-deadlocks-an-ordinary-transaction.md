# I18: a lone TRUNCATE of a partition makes an ordinary transaction fail with 40P01

Found by a model testing partitions.

## How it showed
**Promise:** docs/sql.md: PostgreSQL's answer. docs/partitions.md admits only that such DDL keeps writers out. **Needs:** an operator's step.
**Shows:** a transaction inserts into this month through the parent. `TRUNCATE` of last month begins. The transaction reads last month, and gets `40P01`. In PostgreSQL both succeed (2 of 2). **Control:** the `TRUNCATE` comes first.

## Cause
`crates/sql/src/ddl/access.rs`, `lock_all`, holds the partition while it waits for the ancestors. All DDL on a partition goes through it.

## Fix
DDL takes a hierarchy's locks as one (`engine/src/lock/several.rs`). While it gathers them it is the first victim of a deadlock. It then frees them, and starts again with the one that it lacked.
Taking the ancestors first was dropped, since their writers would wait whenever one partition is busy.

## Test
`crates/sql/tests/schedules/online_changes.txt`.
