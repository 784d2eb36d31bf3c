# W6203: `verify` tells the operator to set a generated column again, which nothing can do

Found by a model testing upgrades.

## How it showed
After the upgrade, `verify` named a generated column of 0.2.0 that has a time in a `ROW`, and said "set it again".
`SET DEFAULT` got `42601`, and `SET EXPRESSION` got `0A000`.

## Cause
`sql/src/ddl/meaning.rs` gives one remedy for defaults and for generated columns.

## Fix
None yet. Drop the column, and add it again with an offset in the literal.

## Test
`checks/known-bugs/W6203-a-generated-column-cannot-be-set-again.py`, which is expected to fail.
