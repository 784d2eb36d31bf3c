# W1100: a row that moved out of a referenced partition left an orphan

Found by a model testing isolation and locks.

## How it showed
An account moved to another partition while its child's partition was being detached, and the update committed.

## Cause
A write locks its partitioned children in advance, by a list that lacked the keys which only a move checks.

## Fix
The list has those keys too. So an update that may move rows now waits for DDL on those children.

## Test
`crates/sql/tests/schedules/moved_parents.txt`.
