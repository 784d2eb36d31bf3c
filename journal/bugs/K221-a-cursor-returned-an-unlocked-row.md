# K221: a cursor returned an unlocked row

An earlier model noted it, and a model that tried the admitted bugs of 0.3.0 showed it on the real programs.

## How it showed
Under `row_number()`, a cursor over `FOR UPDATE` fetched a row after `ROLLBACK TO`, and another session could update that row.

## Cause
The window looked at the next row to see whether the partition went on. That locked the row, and the rollback freed the lock.

## Fix
Over an input with effects, a window of `row_number`, `rank`, `dense_rank`, `lag` and `lead` reads no row before a call needs it. The others still read to the end of the row's peers, or of its partition,
so the same can happen under those. PostgreSQL has that too under `sum`.

## Test
`crates/sql/tests/schedules/lasting_meanings.txt`, which PostgreSQL plays too.

## The other functions
`first_value` and `nth_value` now stop reading at the row that they need. `lead`, `ntile` and aggregates must read ahead, so laziness cannot close the rest.
Instead a window over locked rows notes when it read ahead, and the next `FETCH` gets `55000` if a rollback has undone that moment. PostgreSQL returns the unlocked row there. Locking the row again was rejected, since it may have changed, and the window's earlier results used it.
A sort above a locking subquery still reads ahead unchecked, as PostgreSQL's does.

The tests are in the same file. The finder's script, which was on record as failing, passed after the fix. The Rust test was written afterwards, and was not run on the old code.
