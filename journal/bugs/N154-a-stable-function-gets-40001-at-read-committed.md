# N154: A stable function can get `40001` at any isolation level

Found by a model reading the project's records.

## How it showed
A stable function can get `40001` at any isolation level, and so can a statement whose function wrote before its row was locked. PostgreSQL's applications do not retry at `READ COMMITTED`. (`docs/sql-differences.md`, `docs/sql.md`)

## Cause
As above. It has not been traced further.

## Fix
None yet.

## Test
`checks/known-bugs/N154-a-stable-function-gets-40001-at-read-committed.py`, which is expected to fail.
