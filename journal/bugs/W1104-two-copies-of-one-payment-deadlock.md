# W1104: two copies of one payment deadlock, if only one has ON CONFLICT

Found by a model testing isolation and locks.

## How it showed
**Promise:** P126; sql-differences lists no such deadlock. **Needs:** plain use, with a primary and a unique key.
**Shows:** a plain `INSERT` and one with `DO NOTHING`, of the same single row, wait for an attempt that rolls back. One gets `40P01`. Four clients that merely raced with the same batches got it 3 times in 600 statements, and PostgreSQL never. **Control:** both are plain.

## Cause
`insert_row` in `crates/sql/src/exec/modify/row.rs` holds the secondary arbiters while it waits for the primary key. A plain insert takes them the other way round.

## Fix
None yet.

## Test
`checks/known-bugs/W1104-two-copies-of-one-payment-deadlock.py`, which is expected to fail.
