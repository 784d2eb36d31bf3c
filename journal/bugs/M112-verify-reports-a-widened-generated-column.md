# M112: `verify` reports damage after a generated column is widened

Found by a model testing the paths of writes and of DDL.

## How it showed
**Promise:** docs/verify.md: but for a replaced function, a line "shows a bug in Ledgerline". **Needs:** plain use.
**Shows:** change `fee numeric(8,2) GENERATED ALWAYS AS (fare / 3)` to `numeric(12,4)`. The old value stays, as in PostgreSQL, and is reported as `generated` (3 of 3). **Control:** the same scale.

## Cause
ddl/retype.rs casts the stored value, and crates/sql/src/verify computes it again. Documenting it may be enough.

## Fix
None yet.

## Test
`checks/known-bugs/M112-verify-reports-a-widened-generated-column.py`, which is expected to fail.
