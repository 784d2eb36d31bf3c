# W6109: a replication connection writes to the source after the move

Found by a model testing import, streams and dumps.

## How it showed
A `REPLICATION` role that is no superuser wrote rows by SQL on a connection with `replication=database`. After `--finish` the source still committed its insert, and Ledgerline lacked that row. The same role's ordinary session is ended. N130 concerns only superusers.

## Cause
`drain` in `import/pause.rs` spares every `walsender`, since "a sender only reads". A logical one runs any SQL while it is not streaming, and keeps the settings from its login.

## Fix
The triggers of [N130](N130-a-write-to-the-source-is-lost-after-the-move.md) refuse its writes, also in a snapshot from before the pause.
Ending senders was dropped: the source's other consumers could not connect again for its last commits.

## Test
`a_replication_connection_that_outlasts_the_pause_writes_nothing`, in `crates/ledgerline/tests/cluster/replication/import_drift.rs`.
