# W6606: `--finish` deadlocks with superusers' clients

Found by a model testing the mends of imports.

## How it showed
32 clients of a superuser began with `READ WRITE`, wrote two tables, and connected again after each error. `--finish` often held the source for a minute, through hundreds of deadlocks, and failed.
Otherwise its pause took seconds. The guide no longer says to stop such clients. Before N130's fix their commits were lost.

## Cause
`install` in `import/guard.rs` locks all tables in one transaction, in the catalog's order, and starts again after each `40P01`.

## Fix
Each trigger is made in a transaction of its own, so the command holds no table while it waits for another.

## Test
`the_pause_holds_no_table_while_it_waits_for_another_and_leaves_no_wait_behind`, in `crates/ledgerline/tests/cluster/replication/import_finish.rs`.
