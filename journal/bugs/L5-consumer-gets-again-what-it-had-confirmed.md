# L5: a consumer with a backlog gets again the transactions that it had confirmed

Found by a model testing imports and change streams.

## How it showed
**Promise:** docs/replication.md, "After a reconnection, a consumer gets again what it had not confirmed". **Needs:** plain use.
**Shows:** A consumer takes 500 transactions of a large backlog, confirms them, and closes five seconds later. No node fails. Its next run gets all 500 again. From PostgreSQL it gets none again (2 of 2). **Control:** the backlog fits in the socket.

## Cause
`Sender::flush` in `crates/sql/src/replication/sender.rs` reads no reply while it waits for room in the socket, and `stream_slot` drops the unread ones at the end.

## Fix
While the sender waits for room it reads replies and stores the slot, ten times a second. It reads them once more when the stream ends, for whatever reason.
A commit counts as sent once its messages are, and not only with its whole batch.

## Test
`slow_consumers::each_confirmation_is_heard_while_the_socket_is_full`.
