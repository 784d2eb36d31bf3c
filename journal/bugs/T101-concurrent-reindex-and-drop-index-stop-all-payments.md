# T101: REINDEX CONCURRENTLY and DROP INDEX CONCURRENTLY stop all payments and reads of the table behind one open report

Found by a model testing a ledger's transactions.

## How it showed
**Promise:** `docs/sql.md`: indexes are "built and rebuilt `CONCURRENTLY`", and "No clause is ignored in silence". By PostgreSQL's manual neither locks writes out. `docs/verify.md` prescribes the first as a repair. **Needs:** plain use.
**Shows:** A transaction on the writer has read `payments`, and stays open. `REINDEX INDEX CONCURRENTLY`, `DROP INDEX CONCURRENTLY` or `ALTER INDEX … RENAME` is run. Expected: an `INSERT` and a `SELECT` by key go on, as on PostgreSQL. Got: both wait until the report ends. 3 of 3 for each statement. No document says so. **Control:** the report has ended before.

## Cause
Each queues for `ACCESS EXCLUSIVE` without a limit, and everyone queues behind that. `take_over_tree` in `crates/sql/src/ddl/concurrently.rs` does so for the swap. `ddl/drop.rs` runs the concurrent drop as a plain one, and `ddl/rename.rs` locks the table too.

## Fix
None yet.

## Test
`checks/known-bugs/T101-concurrent-reindex-and-drop-index-stop-all-payments.py`, which is expected to fail.
