# C107: `idle_in_transaction_session_timeout` ends an asyncpg connection that has only prepared a statement

Found by a model testing clients and drivers.

## How it showed
**Promise:** P102, P172. PostgreSQL's manual does not spell this case out, but its server differs. **Needs:** plain use.
**Shows:** With that timeout at 500 ms: `prepare()`, a pause of 1.5 s, and `fetchval()`. Expected: 7. Got: the connection is closed. 3 of 3. A slow reader of node's `pg-cursor`, outside any block, gets `25P03` likewise. **Control:** the statement is run once before the pause.

## Cause
`Connection::next_frame` in `crates/server/src/connection.rs` starts the timer between any two messages. PostgreSQL starts it only after ReadyForQuery.

## Fix
None yet.

## Test
`checks/known-bugs/C107-idle-timeout-ends-a-session-that-only-prepared.py`, which is expected to fail.
