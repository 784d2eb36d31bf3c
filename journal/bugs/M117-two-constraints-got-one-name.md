# M117: two constraints got one name

Found by a model reading the paths of writes and of DDL.

## How it showed
A primary key was renamed to a check's name. `DROP CONSTRAINT` then took the key.

## Cause
Each statement had to remember the test, and `RENAME`, `LIKE` and `USING INDEX` did not.

## Fix
Saving a table tests it. A pair that the table already had passes, so that either can be renamed.

## Test
`crates/sql/tests/scripts/refused_definitions.sql` has PostgreSQL 15's output, which the old code does not give.
