# W1104: two copies of one payment deadlock, if only one has ON CONFLICT

Found by a model testing isolation and locks.

## How it showed
**Promise:** P126; sql-differences lists no such deadlock. **Needs:** plain use, with a primary and a unique key.
**Shows:** a plain `INSERT` and one with `DO NOTHING`, of the same single row, wait for an attempt that rolls back. One gets `40P01`. Four clients that merely raced with the same batches got it 3 times in 600 statements, and PostgreSQL never. **Control:** both are plain.

## Cause
`insert_row` in `crates/sql/src/exec/modify/row.rs` holds the secondary arbiters while it waits for the primary key. A plain insert takes them the other way round.

## Fix
An upsert claims its keys without waiting (`exec/modify/arbiters.rs`). If one is held, it gives back the others, waits for that one, and starts again.
Taking the primary key first was weighed and dropped: it would deadlock with a holder of the unique key that then inserts the primary one.
The kin were two arbiters, and a unique index that is no arbiter and comes before one.

## Test
`copies_of_one_row_do_not_deadlock_whichever_keys_they_name`, which tries 144 combinations, and `an_upsert_that_waits_for_one_key_holds_no_other`.
