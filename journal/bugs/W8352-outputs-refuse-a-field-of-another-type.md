# W8352: output parameters refused a field of another type

Found by a model in [a try of the fixes](../testing/rows-views-and-revocations.md).

## How it showed
`SELECT ROW(count(*), …)` for `OUT n int` failed with `42804` in a select list, where PostgreSQL answers. It was never released.

## Cause
The cure for W8301 demanded the very type.

## Fix
A value fits if it reads the same after its conversion. So 1.6 is still no `int`.

## Test
`outputs_take_a_field_of_another_type_if_it_reads_the_same`.
