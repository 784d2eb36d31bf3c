# W11104: the replicas' address took writes

Found by a model testing the gateway, on release 0.3.0. A model that reviewed the design found it too.

## How it showed
On one connection a `DELETE` was refused, and once the only replica had stopped it emptied the table.

## Cause
Readers fall back to the writer, where they were ordinary sessions.

## Fix
The engine's client of such a session is marked, and none of its transactions is writable. So every write meets the refusal that it would on a replica, with no list of statements to keep. Grouped calls and replication slots write through other clients, and ask for the mark. `in_hot_standby` is on, so that a driver which looks for the writer passes the session by.

## Test
`a_reader_on_the_writer_cannot_write_and_sees_no_sequence_go_back` in `crates/ledgerline/tests/cluster/gateway/moves.rs` compares 17 statements on a replica and on the writer. The test of real processes fails against release 0.3.0. The finder's script passes now.
