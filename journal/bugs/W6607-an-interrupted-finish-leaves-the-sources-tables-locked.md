# W6607: an interrupted `--finish` leaves the source's tables locked

Found by a model testing the mends of imports.

## How it showed
A replication connection had written to one table in an open transaction, so `--finish` waited and was interrupted. It said that the source takes writes again.
An insert into another table waited until that transaction had ended.

## Cause
`execute_unless_interrupted` in `import/sides.rs` drops its connection without a cancel. The backend that makes N130's triggers goes on waiting, with the locks that it has.

## Fix
None yet. End that backend with `pg_terminate_backend`.

## Test
`checks/known-bugs/W6607-an-interrupted-finish-leaves-the-sources-tables-locked.py`, which is expected to fail.
