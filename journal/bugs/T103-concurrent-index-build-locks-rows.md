# T103: CREATE INDEX CONCURRENTLY locks rows, so NOWAIT fails and SKIP LOCKED leaves out jobs that no client holds

Found by a model testing a ledger's transactions.

## How it showed
**Promise:** `docs/sql.md`: "an answer that PostgreSQL 15's manual allows". There a build locks no row. **Needs:** plain use.
**Shows:** The only client that locks rows takes jobs from a table of 3,000, during 20 concurrent builds. Expected: no refusal and no skip, as on PostgreSQL. Got: `55P03` 6 to 8 times, and the first job skipped 7 to 12 times. 3 of 3. **Control:** the indexes are built on another table.

## Cause
`Backfill::mend` in `crates/sql/src/exec/modify/index/backfill.rs` holds `Share` on up to 500 rows at a time. Unlike a retry's reservations, these do not give way to `NOWAIT` and `SKIP LOCKED`. `REINDEX CONCURRENTLY` shares it.

## Fix
A build locks no row. It adds an entry by a commit that fails if another has written that entry since the row was read, and a writer deletes a row's old entry even if it is not there yet.
`exec/modify/index/backfill.rs` has the argument. Having `NOWAIT` wait for the build's step was dropped, since a user's function can make a step last for any time.

While a unique index is not valid, the writers of two rows with one key now take turns even if neither has its entry.

## Test
`crates/server/tests/server/online_indexes.rs`, whose generated writers lock rows with `NOWAIT`, and whose indexes are verified after each statement.
