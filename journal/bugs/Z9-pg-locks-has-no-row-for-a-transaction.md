# Z9: `pg_locks` has no row for a transaction's id, so its locks cannot be found by that id

Found by a model testing the planner and values.

## How it showed
**Promise:** docs/sql.md, PostgreSQL's answer or `0A000`. The differences name only row locks for this view. **Needs:** plain use.
**Shows:** after `BEGIN; ALTER TABLE t …; SELECT pg_current_xact_id()`, looking up the transaction's locks through `transactionid = pg_current_xact_id()::xid` gives no row. PostgreSQL gives `AccessExclusiveLock` (3 of 3). The table's lock itself is listed, and joins to `pg_class`. **Control:** the look-up is by `pid`.

## Cause
crates/sql/src/monitor/locks.rs declares `transactionid` as always null.

## Fix
`pg_locks` has a `transactionid` row for each session that has an id. `backend_xid` in `pg_stat_activity` was always null too, and has the same id.

## Test
`crates/sql/tests/scripts/described_objects.sql`.
