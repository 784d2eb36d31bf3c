# W7300: overlapping transactions starve `--finish`

Found by a model testing the second mends of imports.

## How it showed
Four or eight clients of a superuser connected again during the pause, with `READ WRITE` transactions of about three seconds. The source stayed closed to all others for a minute, and then `--finish` failed. No row was lost.

## Cause
Since the fix of W6607, `one_by_one` in `import/guard.rs` waits for a lock for one second. Each timeout lets the queued clients in, so the table is never free. Before, the pause took four seconds.

## Fix
After a lock timeout, the pause ends the clients that have come back and are in a transaction, as it had ended them once already.

## Test
`a_superusers_client_that_comes_back_during_the_pause_does_not_hold_it_up`, in `crates/ledgerline/tests/cluster/replication/import_return.rs`.
