# M112: `verify` reports damage after a generated column is widened

Found by a model testing the paths of writes and of DDL.

## How it showed
**Promise:** docs/verify.md: but for a replaced function, a line "shows a bug in Ledgerline". **Needs:** plain use.
**Shows:** change `fee numeric(8,2) GENERATED ALWAYS AS (fare / 3)` to `numeric(12,4)`. The old value stays, as in PostgreSQL, and is reported as `generated` (3 of 3). **Control:** the same scale.

## Cause
ddl/table/retype.rs casts the stored value, and crates/sql/src/verify computes it again. Documenting it may be enough.

## Fix
`verify` passes a number or a time that is exactly its expression's value rounded to fewer digits. Computing the column anew was dropped, since PostgreSQL keeps the old values.
The catalog keeps no earlier type, so old rows are still reported after a change to another kind of type, as from `numeric` to `text`. docs/verify.md says so.
For the same reason a wrong value passes if it happens to be such a rounding, as 12.00 is of 12.34, even in a column that was never changed.
A mark on the column would mend both. It is a new stored field, which nodes of 0.2.0 would refuse during an upgrade, and was not built.

## Test
`crates/sql/tests/schedules/ledgerline_only/widened_columns.txt`.
`a_generated_column_passes_after_a_change_to_another_kind_of_type` in `crates/server/tests/server/verify.rs` is expected to fail.
