# Q10, Q19 and Q20: three faults in how a routine's results are taken

## How it showed

`EXECUTE 'SELECT settle(id) FROM account' INTO x` settled one account of three, and `ROW_COUNT` was at most 1
(Q10). A `numeric(10,2)` column stored 1.2345 that came from `f() AS q (amount numeric(10,2))` (Q19). If the value
of a `RETURN` did not fit the result's type, the function's own `WHEN OTHERS` caught that and undid its work, where
PostgreSQL fails the call (Q20).

## Cause

A dynamic statement was abandoned after one row, as a static `SELECT INTO` rightly is. A function's rows were
checked against the types of a column definition list but not its modifiers, which the binder then trusted.
`RETURN` converted its value while the routine's blocks were still open.

## Fix

A dynamic statement runs to its end, and its rows are counted. The list's modifiers are applied to the values.
`RETURN` leaves the blocks before it converts, unless a row is wanted and the value is none, which PostgreSQL lets
a handler catch.

## Test

`crates/server/tests/scripts/routine_returns.sql`, whose answers are PostgreSQL's.
