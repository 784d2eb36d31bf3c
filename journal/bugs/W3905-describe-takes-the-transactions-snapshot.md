# W3905: Describe takes the transaction's snapshot

Found by a model testing drivers and rights.

## How it showed
Describe of a prepared statement takes a REPEATABLE READ snapshot, so the first query after a later LOCK TABLE misses rows committed before the lock.
The count was 0, where PostgreSQL gives 1. Likewise a pipeline's `BEGIN ISOLATION LEVEL …` after a Describe gets `25001`. It is minor: no stock driver was seen to send these messages.
0.2.0 has it too.

## Cause
`describe_statement` in `sql/src/session/requests.rs` reaches `refresh_catalog` by `current_prepared`, and that takes the snapshot. `peek_at_catalog` would not.

## Fix
Before the first query, Describe reads the newest catalog aside.

## Test
`describing_a_statement_takes_no_snapshot` in `crates/server/tests/server/driver_habits.rs`.
