# W3204: a scalar subquery with a star has no name

Found by a model testing the mends of DDL, views and indexes.

## How it showed
`SELECT (SELECT * FROM (SELECT -t.b AS b) i) FROM t ORDER BY b LIMIT 1` gives another row than in PostgreSQL, where the output is called `b` and is the sort key. 0.2.0 has it too.

## Cause
`output_name` in bind/naming.rs goes by the syntax, before the star is expanded.

## Fix
The binder notes each scalar subquery's name. A new view that takes a name from such a star is stored with the star written out. One that is already stored keeps its meaning (W4800).

## Test
`crates/sql/tests/scripts/accepted_definitions.sql`.
