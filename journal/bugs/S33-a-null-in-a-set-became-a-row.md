# S33: a null in a function's set became a row

Found by a model testing domains and composite types.

## How it showed
A SQL function that returns `SETOF` a composite type gave `(,)` for a null, which passed `NOT NULL`.

## Cause
The set was kept as rows of columns, from which the caller made records again. That form cannot tell a null from a row of nulls.

## Fix
The set is kept as values. Only PL/pgSQL turns a null into a row, as in PostgreSQL. That also removed the guess whether a lone column is the whole record.

## Test
`crates/sql/tests/scripts/nested_values.sql` has PostgreSQL 15's output, which the old code does not give.
