# W8301: a SQL function cuts or pads a row

Found by a model reviewing the open wrong answers.

## How it showed
`SELECT ROW(id, paid, owed)` as a result of `(paid, owed)` gave the id as the amount paid. PL/pgSQL did the same to a row's field and an array's element.

## Cause
Every conversion in a routine used the rule for assigning to a whole row variable.

## Fix
Only that assignment takes a row of any width. `sql/src/routine/returned_rows.rs` tests results. [The decision](../rows-views-and-revocations.md) has the options.

## Test
`crates/server/tests/server/row_widths.rs`.
