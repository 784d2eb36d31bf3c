# T2 and Q17: a write passed over a row that a trigger had written

## How it showed

`UPDATE a SET balance = balance + 10` committed with one of two rows unchanged, because a `BEFORE` statement
trigger had touched that row. A cascade left an orphan in the same way. So did any row trigger in a statement
that had a write in `WITH`. When a check's function wrote the row, that write was lost and its index entry
stayed. PostgreSQL fails all of these with 27000.

## Cause

A statement that meets a row which its transaction has written since the snapshot must skip it if the write
was its own, and fail if it was a nested statement's. The planner guessed which it would be, with two flags
for the whole plan. They ignored statement triggers and the functions of checks, and any write in `WITH`
turned the error off.

## Fix

The flags are gone. A running statement keeps the stamps of its own writes (`exec/write/authorship.rs`). Just before
every update and delete it asks the engine for the first write of the row since its snapshot. If that stamp is
one of its own it skips the row, and otherwise it fails with 27000. `MERGE` does the same. A write that a
later change forgets to note gives an error, and not a silent skip.

## Cost

Each update and delete looks its key up in the transaction's writes once or twice more, unless nothing has
been written since the snapshot. Statements that seemed to work now fail as they do on PostgreSQL.

## Test

`crates/server/tests/schedules/nested_writes.txt`, which PostgreSQL plays too, and "a row that a trigger has
incremented is not passed over" in `ledgerline_only/commutative.txt`.
