# W2201: a procedure's first commit consumes its whole batch

Found by a model that tested the mends of commits' outcomes under faults.

## How it showed
It commits each row, and fails. After a retry, 8 of 10 changes are missing. 0.2.0 and PostgreSQL lose them too.

## Cause
The move is stored with the first commit, though the statement has not succeeded yet.

## Fix
None yet.

## Test
`checks/known-bugs/W2201-a-routines-first-commit-consumes-all-its-loops-changes.py`, which is expected to fail.
