# W1312: a table function cannot return whole rows

Found by a model testing types and definitions.

## How it showed
`RETURNS TABLE (a, b) AS 'SELECT t FROM t'` gets `42P13`.

## Cause
`check_shape` in routine/queries.rs looked for a cast from the row's type to the record of the outputs, and there is none.

## Fix
A SQL function's lone column of a named row type fits its output parameters if its fields have their types.

## Test
`crates/sql/tests/schedules/rows_as_results.txt`.
