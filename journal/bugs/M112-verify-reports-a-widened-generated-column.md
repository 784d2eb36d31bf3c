# M112: `verify` reports damage after a generated column is widened

Found by a model testing the paths of writes and of DDL.

## How it showed
**Promise:** docs/verify.md: but for a replaced function, a line "shows a bug in Ledgerline". **Needs:** plain use.
**Shows:** change `fee numeric(8,2) GENERATED ALWAYS AS (fare / 3)` to `numeric(12,4)`. The old value stays, as in PostgreSQL, and is reported as `generated` (3 of 3). **Control:** the same scale.

## Cause
ddl/table/retype.rs casts the stored value, and crates/sql/src/verify computes it again. Documenting it may be enough.

## Fix
`verify` passes a number or a time that is exactly its expression's value rounded to fewer digits. Computing the column anew was dropped, since PostgreSQL keeps the old values.
That passed a wrong value which happened to be such a rounding, as 12.00 is of 12.34, and still reported old rows after a change from `numeric` to `text`.

So a generated column now records its former types, once 0.3.0 is shut out. `verify` passes exactly what the expression gives when it is converted through those.
A column that an earlier release made has no such record of its past, and there a rounding still passes.

## Test
`crates/sql/tests/schedules/ledgerline_only/widened_columns.txt`.
`a_generated_column_passes_after_a_change_to_another_kind_of_type` in `crates/server/tests/server/verify.rs`.

## Why the old columns cannot be judged
Take two tables of release 0.3.0, each with a column `numeric(8,2)` that holds 12.00 where its expression gives 12.34. In one the function was replaced. In the other the column was `numeric(8,0)` and was widened, so the row is sound.
A retyping keeps the column's id and expression, and leaves only a new tree, as `TRUNCATE` and any other rewrite do. So both have the same definition and the same row, and whatever `verify` says is wrong for one of them. The same holds for the text `12`.
This is from reading `ddl/table/retype.rs`, and the two volumes were not compared.

Only the side to err on can be chosen. Passing numbers that are kept as text would hide more wrong values, and reporting every rounding would fail sound clusters at the end of their upgrade. Neither was taken.
