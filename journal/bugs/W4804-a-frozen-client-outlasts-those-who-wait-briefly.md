# W4804: a frozen client outlasts those who wait briefly

Found by a model testing the mends of SQL and drivers.

## How it showed
A client froze before its Sync with a row locked, and an idle timeout of 2 s. Four later payments ran into their `lock_timeout`, and `CREATE INDEX CONCURRENTLY` had not ended after 9 s. `SKIP LOCKED` keeps skipping the row.
It came with the fix of C107, which meant to end such a client. PostgreSQL never ends it.

## Cause
`next_frame` in `server/src/connection.rs` asks `is_awaited` only as its timer fires, and then waits a whole period again. Why it misses the index build was not traced.

## Fix
A pause is excused only for a session that has done no more than prepare or read.

## Test
`a_pause_within_a_request_is_idleness_only_if_it_can_hold_others_up` in `crates/server/tests/server/driver_habits.rs`.
