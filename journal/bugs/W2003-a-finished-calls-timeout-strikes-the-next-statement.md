# W2003: a timeout that was put off fails the next statement

Found by a model that tested the mends of commits' outcomes.

## How it showed
It fires while a pipeline is idle. It came with A4's fix.

## Cause
`raise_overdue` does not ask whether the timeout's statement has ended.

## Fix
None yet.

## Test
`checks/known-bugs/W2003-a-finished-calls-timeout-strikes-the-next-statement.py`, which is expected to fail.
