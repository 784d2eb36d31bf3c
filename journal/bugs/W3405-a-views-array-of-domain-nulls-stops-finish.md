# W3405: a materialized view's array of a domain's nulls stops `--finish`

Found by a model testing the mends of import.

## How it showed
A view had `array_agg` of an outer join's column, whose domain is `NOT NULL`. `--finish` failed before the pause with "domain does not allow null values". 0.2.0 moved it, by refreshing the view.

## Cause
`copy_rows` in `import/views.rs` avoids a column's own domain, but casts to an array of one, which tests its items.

## Fix
None yet, and none was tried. The refresh would have to take arrays and rows of base types for those of domains. To move, make the view again on both sides with a cast to the base type.

## Test
`checks/known-bugs/W3405-a-views-array-of-domain-nulls-stops-finish.py`, which is expected to fail.
