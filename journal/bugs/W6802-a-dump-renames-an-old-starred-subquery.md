# W6802: a dump renames an old starred subquery

Found by a model testing the mends of grouping, enums and routines' catalogs.

## How it showed
In a view or a bound body of 0.2.0, an unnamed `(SELECT * FROM fee)` is `?column?`. After a dump and a restore, `to_jsonb` of that row has the key `cents`, and a view that reads `"?column?"` is not restored (`42703`). `verify` passes.

## Cause
`subquery` binding (`planner/src/bind/subquery.rs`) gives a star no name in stored SQL (W4800), but `pg_get_viewdef` and `pg_get_functiondef` print no alias that keeps it so. Bound bodies restored unchanged until the fix of W5200.

## Fix
None yet. Give the subquery an alias before the dump.

## Test
`checks/known-bugs/W6802-a-dump-renames-an-old-starred-subquery.py`, which is expected to fail.
