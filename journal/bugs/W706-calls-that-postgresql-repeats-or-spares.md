# W706: calls that PostgreSQL repeats or spares (open)

## How it showed
The comparison that found W700 counted the calls of a function that writes.

1. If another transaction has the row, PostgreSQL 15 computes `SET n = f()`, or an output beside `FOR UPDATE`, before it waits, and again afterwards. It also
   does so for a row that it then skips or finds deleted. Ledgerline calls `f` once, for the row that it has locked.
2. PostgreSQL computes a window's argument whenever a frame needs it, a cursor's row whenever it is fetched, and the subject of `> ALL` for each comparison.
   It runs a subquery before `BETWEEN` or `IN` once for each comparison. Ledgerline computes each once.
3. PostgreSQL stops at the first field that decides `(f(), g()) IS NULL`, skips the subject of `IN` if the subquery is empty, drops an argument that an inlined
   function ignores, and may plan `f() AND $1` with the parameter's value. Ledgerline makes these calls.

## Cause
Each is a side effect of PostgreSQL's planner or executor, which Ledgerline did not copy.

## What was tried
The third kind is mended for a constant operand of `AND` and `OR` (W703). No fix was built for the other forms. In the first two kinds it would make a
function write twice where it now writes once.

## Test
`crates/server/tests/server/writing_calls.rs` has tests of the second and third kinds, which are expected to fail. The first kind has none.
