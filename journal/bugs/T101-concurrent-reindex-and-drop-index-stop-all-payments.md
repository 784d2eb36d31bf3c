# T101: REINDEX CONCURRENTLY and DROP INDEX CONCURRENTLY stop all payments and reads of the table behind one open report

Found by a model testing a ledger's transactions.

## How it showed
**Promise:** `docs/sql.md`: indexes are "built and rebuilt `CONCURRENTLY`", and "No clause is ignored in silence". By PostgreSQL's manual neither locks writes out. `docs/verify.md` prescribes the first as a repair. **Needs:** plain use.
**Shows:** A transaction on the writer has read `payments`, and stays open. `REINDEX INDEX CONCURRENTLY`, `DROP INDEX CONCURRENTLY` or `ALTER INDEX … RENAME` is run. Expected: an `INSERT` and a `SELECT` by key go on, as on PostgreSQL. Got: both wait until the report ends. 3 of 3 for each statement. No document says so. **Control:** the report has ended before.

## Cause
Each queues for `ACCESS EXCLUSIVE` without a limit, and everyone queues behind that. `take_over_tree` in `crates/sql/src/ddl/index/concurrently.rs` does so for the swap. `ddl/drop.rs` runs the concurrent drop as a plain one, and `ddl/rename.rs` locks the table too.

## Fix
Neither asks for the table any more. A drop hides the index from reads, [outwaits](T105-concurrent-index-build-stops-payments-half-of-the-time.md) the table's users, and removes it. Statements may still be writing
to its tree then, so the engine frees the pages only when they have ended (`drop_tree_in_use`). A rebuild swaps trees with its twin, and drops that in the same way. A rename takes `SHARE UPDATE EXCLUSIVE`.

Between those steps writers only delete entries. Leaving that out failed one upsert in 11,000 with `23505`, on an entry whose row was gone. A `SERIALIZABLE` reader with an older snapshot
could miss an insert from then on, so that step counts as a write of the whole tree (`neglect_tree`).

As in PostgreSQL, a statement that is cancelled halfway leaves an index that is not valid, and the drop refuses `CASCADE` and a list.
One cost is new. In the moment of the swap, two writers of one unique key, other than upserts, may lock the two trees in opposite orders, and one then gets `40P01`.

## Test
`crates/sql/tests/schedules/online_changes.txt`, and `crates/server/tests/server/online_indexes.rs`.
