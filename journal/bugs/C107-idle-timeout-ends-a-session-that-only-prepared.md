# C107: `idle_in_transaction_session_timeout` ends an asyncpg connection that has only prepared a statement

Found by a model testing clients and drivers.

## How it showed
**Promise:** P102, P172. PostgreSQL's manual does not spell this case out, but its server differs. **Needs:** plain use.
**Shows:** With that timeout at 500 ms: `prepare()`, a pause of 1.5 s, and `fetchval()`. Expected: 7. Got: the connection is closed. 3 of 3. A slow reader of node's `pg-cursor`, outside any block, gets `25P03` likewise. **Control:** the statement is run once before the pause.

## Cause
`Connection::next_frame` in `crates/server/src/connection.rs` starts the timer between any two messages. PostgreSQL starts it only after ReadyForQuery.

## Fix
Within a request and outside a block, the idle timeouts end a session only if it has written or locked, or while another waits for one of its locks. PostgreSQL never ends it there, but a frozen client would then keep a payment's rows for ever.

## Test
`a_pause_within_a_request_is_idleness_only_if_it_can_hold_others_up` in `crates/server/tests/server/driver_habits.rs`.
