# T103: CREATE INDEX CONCURRENTLY locks rows, so NOWAIT fails and SKIP LOCKED leaves out jobs that no client holds

Found by a model testing a ledger's transactions.

## How it showed
**Promise:** `docs/sql.md`: "an answer that PostgreSQL 15's manual allows". There a build locks no row. **Needs:** plain use.
**Shows:** The only client that locks rows takes jobs from a table of 3,000, during 20 concurrent builds. Expected: no refusal and no skip, as on PostgreSQL. Got: `55P03` 6 to 8 times, and the first job skipped 7 to 12 times. 3 of 3. **Control:** the indexes are built on another table.

## Cause
`Backfill::mend` in `crates/sql/src/exec/modify/backfill.rs` holds `Share` on up to 500 rows at a time. Unlike a retry's reservations, these do not give way to `NOWAIT` and `SKIP LOCKED`. `REINDEX CONCURRENTLY` shares it.

## Fix
None yet.

## Test
`checks/known-bugs/T103-concurrent-index-build-locks-rows.py`, which is expected to fail.
