# K214: a returned literal followed the caller's settings

An earlier model noted it, and a model that tried the admitted bugs of 0.3.0 showed it on the real programs.

## How it showed
`RETURN '01/02/2020'` in an immutable function gave two sessions two dates, so a check admitted a row for only one of them.

## Cause
Literals are fixed when they get their type. This one got its type only at each call, from the function's result.

## Fix
A bare literal that an unquoted body returns is cast to the result at creation, and so is fixed like any other. PostgreSQL refuses such a function; fixing it keeps programs working, and makes the dump restore there.
The upgrade cannot know the creator's settings. `verify` names a check, index, default or view that directly calls such a function of 0.3.0.

## Test
`crates/sql/tests/schedules/ledgerline_only/returned_literals.txt`, and `a_check_that_calls_a_function_with_a_bare_time_is_named`.
The schedule failed on the old code. The other test was not run there.
