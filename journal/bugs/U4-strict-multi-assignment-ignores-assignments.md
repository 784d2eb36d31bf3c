# U4: `strict_multi_assignment` ignored `:=`

## How it showed
With `plpgsql.extra_errors` set, assigning a row of three columns to a variable of two succeeded. PostgreSQL fails with
`42804`.

## Cause
Only `INTO`, `FETCH` and `FOR` compared the widths.

## Fix
An assignment of a row to a variable of a row type compares them too.

## Test
Two records in `extra_checks.slt`.
