# S20: `ALTER TYPE … ADD ATTRIBUTE` fails with `23514` under `CHECK (p IS NOT NULL)`

Found by a model testing the newer SQL features.

## How it showed
**Promise:** docs/types.md: "These work as in PostgreSQL 15, but for what is listed here". **Needs:** plain use.
**Shows:** a table has one row and that check on a composite column. PostgreSQL adds the field (2 of 2). **Control:** no check.

## Cause
crates/sql/src/ddl/table/rewrite.rs, `copy_rows`, tests the checks of each converted column again. Documenting it may be enough.

## Fix
The copy that follows a change of fields tests no check, since PostgreSQL makes none. An old row may then break its check, as it does there, and `verify` says so.
So an update no longer skips a check that reads a composite value.

## Test
`crates/sql/tests/schedules/invalid_indexes.txt`.
