# M111: a `BEFORE` trigger's condition read a generated column

Found by a model reading the paths of writes and of DDL.

## How it showed
`WHEN (OLD.total <> NEW.total)` was accepted, and never held.

## Cause
The column is computed after those triggers, and PostgreSQL's refusal was missing.

## Fix
It is `42P17`, and so is the whole new row of such a table.

## Test
`crates/sql/tests/scripts/refused_definitions.sql` has PostgreSQL 15's output, which the old code does not give.
