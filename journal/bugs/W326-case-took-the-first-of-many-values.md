# W326: a `CASE` statement took the first of several values, and two other rare forms of PL/pgSQL

## How it showed
- `CASE f() WHEN …` went on with the first row of a set, where PostgreSQL fails with `21000`. A subject with a `FROM` gave `42601`.
- `OPEN c(1)` left `FOUND` and the row count as they were. PostgreSQL sets them, and so did a cursor with two arguments.
- `CALL p(total => (n))` gave `42601` for an output.

## Cause
The subject was run as a loop that stopped after one row. One argument of a cursor was compiled as an assignment, and several as a query.
An output's argument had to be a bare name.

## Fix
The subject is evaluated like any other expression. A cursor's arguments are always a query. Parentheses around an output's variable are skipped.

## Cost
Opening a cursor with one argument runs one more small query.

## Test
The end of `crates/server/tests/scripts/rare_forms.sql`.
