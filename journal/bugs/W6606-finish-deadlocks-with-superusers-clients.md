# W6606: `--finish` deadlocks with superusers' clients

Found by a model testing the mends of imports.

## How it showed
32 clients of a superuser began with `READ WRITE`, wrote two tables, and connected again after each error. `--finish` often held the source for a minute, through hundreds of deadlocks, and failed.
Otherwise its pause took seconds. The guide no longer says to stop such clients. Before N130's fix their commits were lost.

## Cause
`install` in `import/guard.rs` locks all tables in one transaction, in the catalog's order, and starts again after each `40P01`.

## Fix
None yet. Stop superusers' clients first.

## Test
`checks/known-bugs/W6606-finish-deadlocks-with-superusers-clients.py`, which is expected to fail.
