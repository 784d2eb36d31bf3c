# U3: a rewrite tested checks on other columns again

## How it showed
Adding a `serial` column, or changing a column's type with `USING`, failed with `23514` if a check on another column
read the clock or a setting and an old row no longer passed it. PostgreSQL succeeds.

## Cause
A rewrite that computed any column tested all of the checks.

## Fix
It tests new checks, and those that read the computed column or the whole row. A check on the whole
row names no column, so going by the named columns alone would let a rewrite break it.

## Test
The schedules in `rebuilds.txt` that begin with `a rewrite that computes a column`. The check in
`security::checks_run_as_the_tables_owner_when_another_role_rewrites_or_validates_it` now reads the retyped column, so
that it is still run.
