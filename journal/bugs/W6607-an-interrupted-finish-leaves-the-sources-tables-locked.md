# W6607: an interrupted `--finish` leaves the source's tables locked

Found by a model testing the mends of imports.

## How it showed
A replication connection had written to one table in an open transaction, so `--finish` waited and was interrupted. It said that the source takes writes again.
An insert into another table waited until that transaction had ended.

## Cause
`execute_unless_interrupted` in `import/sides.rs` drops its connection without a cancel. The backend that makes N130's triggers goes on waiting, with the locks that it has.

## Fix
Each trigger is made in a transaction of its own, which waits a second at most for its lock. Only a command that is still running tries again, and the backend stops once the source is open.

## Test
`the_pause_holds_no_table_while_it_waits_for_another_and_leaves_no_wait_behind`, in `crates/ledgerline/tests/cluster/replication/import_finish.rs`.
