# W3204: a scalar subquery with a star has no name

Found by a model testing the mends of DDL, views and indexes.

## How it showed
`SELECT (SELECT * FROM (SELECT -t.b AS b) i) FROM t ORDER BY b LIMIT 1` gives another row than in PostgreSQL, where the output is called `b` and is the sort key. 0.2.0 has it too.

## Cause
`output_name` in bind/naming.rs goes by the syntax, before the star is expanded.

## Fix
None yet, and none was tried. The name must come from the binder, also where ddl/view.rs uses it, and stored views must keep their meaning. An `AS` avoids it.

## Test
`checks/known-bugs/W3204-a-subquery-with-a-star-has-no-name.py`, which is expected to fail.
