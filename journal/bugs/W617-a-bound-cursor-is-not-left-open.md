# W617: a bound cursor is not left open (open)

## How it showed
A function opened `c CURSOR FOR SELECT 7` and returned. PostgreSQL 15 lets the client `FETCH c`. Ledgerline fails with `34000`.

## Cause
Only a `refcursor` that is declared with a name is handed to the session.

## Why it is open
No fix has been tried. With such names, a second call of a function that does not close its cursor would fail with `42P03`. It does in PostgreSQL 15, but it works here now.
Ledgerline also calls some functions more often than PostgreSQL does (W592), so that error could meet a statement that works in both today. Handing the cursor over without
the error would let a client read another call's rows where PostgreSQL fails.

## Test
`crates/server/tests/server/routine_corners.rs` has one, which is expected to fail.
