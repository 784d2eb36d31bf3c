# W3800: A slot's consumer stays on a former writer

Found by a model testing the record of clients' requests.

## How it showed
A consumer polled `pg_logical_slot_peek_changes` on a connection that had asked for the writer. After a switchover, 25 of 25 calls got `0A000`, and the connection stayed open.
A former writer should give `57P01` or `25006` (P177), and slots should outlive a failover (P219). No client retries `0A000`, and a pool keeps the connection, so the consumer stops while its slot grows.

## Cause
`Context::require_slots` in `sql/src/replication/mod.rs` turns the refusal into `0A000`, as is right on a plain replica.
`Session::fail` in `sql/src/session/mod.rs` ends a session on a former writer only for `25006`. By reading, `pg_current_wal_lsn` has the same fault with `55000`.

## Fix
On a former writer the error is `25006`, which ends the session as a refused write does.

## Test
`a_former_writer_sends_a_slots_consumer_away` in `crates/server/tests/server/slot_readers.rs`.
