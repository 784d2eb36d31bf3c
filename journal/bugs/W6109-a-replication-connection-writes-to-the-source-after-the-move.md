# W6109: a replication connection writes to the source after the move

Found by a model testing import, streams and dumps.

## How it showed
A `REPLICATION` role that is no superuser wrote rows by SQL on a connection with `replication=database`. After `--finish` the source still committed its insert, and Ledgerline lacked that row. The same role's ordinary session is ended. N130 concerns only superusers.

## Cause
`drain` in `import/pause.rs` spares every `walsender`, since "a sender only reads". A logical one runs any SQL while it is not streaming, and keeps the settings from its login.

## Fix
None yet. Stop the clients that write on a replication connection before `--finish`.

## Test
`checks/known-bugs/W6109-a-replication-connection-writes-to-the-source-after-the-move.py`, which is expected to fail.
