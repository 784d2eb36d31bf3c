# T7 and H1: a session went on after a failover had taken its commit or its temporary tables

## How it showed

A procedure committed a debit, which was lost when its node was deposed. The node became the writer again while the
procedure still ran, and the credit committed (T7).

A session had a temporary table with the name of a permanent one, and was idle through two failovers. Its next
transaction was above READ COMMITTED and began with `LOCK`, `SET ROLE` or `SET CONSTRAINTS`. The session was not
ended, and its `DELETE` emptied the permanent table (H1).

## Cause

Each transaction begins in whatever term the node then has. Nobody looked at the session's earlier commits until
the reply, and a routine's `COMMIT` skipped even the test for lost advisory locks. Lost temporary tables were
noticed only when a query met a new catalog, and those three statements took in the new catalog without that test.

## Fix

`Context::confirm_nothing_lost` makes all three tests whenever a transaction begins for a client: at a statement,
at `AND CHAIN`, and after a routine's `COMMIT` or `ROLLBACK`. No handler can be open there, so a routine cannot
catch the error.

The session also keeps the ticket of the last commit whose reply it has handed to the connection. The connection
ends when that ticket fails, but it runs a pipeline's next request before it looks, so one that had no turn during
two failovers would have committed the credit without the debit.

## Cost

A session with temporary objects is now ended at its first statement after its node has stopped being the writer,
as `docs/sql.md` says, and not only once the catalog changes.

## Test

`a_procedure_does_not_go_on_after_its_commit_was_lost` and
`a_session_with_temporary_tables_is_ended_whatever_it_sends_after_a_failover`, in
`crates/server/tests/server/roles.rs`, and the test in `starved.rs` beside it.
