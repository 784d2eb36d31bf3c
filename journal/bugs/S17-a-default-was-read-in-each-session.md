# S17: a literal in a default was read in each session's zone

Found by a model testing the newer SQL features.

## How it showed
`DEFAULT ROW('2030-01-01 00:00', '01/02/2030')` stored other times and dates under another time zone or `DateStyle`.

## Cause
The text was pinned before it was converted to the column's type, when its literals had no type yet.

## Fix
`Scalar::compile_for_column` converts with the same binder, so the literals are among its choices. Defaults of columns, views, domains and parameters use it. So do generated columns, which had the fault even for a bare string.

Nothing can tell in which zone an older default was meant, so `verify` names it as a `bad_definition`.

## Test
`crates/sql/tests/scripts/typed_defaults.sql`, and `a_default_that_each_session_reads_in_its_own_zone_is_named_until_it_is_set_again`. Both fail on the old code.
