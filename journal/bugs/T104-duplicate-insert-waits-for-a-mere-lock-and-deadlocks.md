# T104: a duplicate INSERT waits for a mere row lock, so a client's retry kills a refund with 40P01

Found by a model testing a ledger's transactions.

## How it showed
**Promise:** `docs/sql.md`: "an answer that PostgreSQL 15's manual allows". `docs/sql-differences.md` lists such a wait only for `DO NOTHING`. **Needs:** plain use.
**Shows:** A refund holds a payment `FOR UPDATE`. A retry of that payment debits the rider, and inserts the payment's key again. The refund then credits the rider. Expected: the retry gets `23505` at once, and the refund commits, as on PostgreSQL. Got: the insert waits, and the refund fails with `40P01`. 3 of 3. **Control:** the refund takes no lock.

## Cause
`Transaction::insert` in `crates/engine/src/transaction/rows.rs` locks the key before it looks for a duplicate. `insert_row` in `crates/sql/src/exec/modify/row.rs` tries `is_merely_locked` only if it `skips`. `move_row` inserts in the same way. A duplicate in a secondary index does not wait.

## Fix
The engine's `insert` itself looks for a duplicate when the key's lock is held by others who have not written it. So `COPY`, `MERGE` and a change of the primary key get it too.

## Test
`a_duplicate_waits_for_a_writer_of_its_row_and_not_for_a_mere_lock`.
