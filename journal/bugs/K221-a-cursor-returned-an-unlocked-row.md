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
