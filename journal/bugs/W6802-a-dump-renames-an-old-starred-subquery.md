# W6802: a dump renames an old starred subquery

Found by a model testing the mends of grouping, enums and routines' catalogs.

## How it showed
In a view or a bound body of 0.2.0, an unnamed `(SELECT * FROM fee)` is `?column?`. After a dump and a restore, `to_jsonb` of that row has the key `cents`, and a view that reads `"?column?"` is not restored (`42703`). `verify` passes.

## Cause
A star gives no name in stored SQL (W4800), but `pg_get_viewdef` and `pg_get_functiondef` printed no alias that keeps it so. Bound bodies restored unchanged until the fix of W5200.

## Fix
`sql/src/ddl/definition/shown.rs` binds a text that may have such a subquery, and prints the alias `"?column?"` for each. A dump that 0.2.0 itself wrote has no such alias.

## Test
`a_stored_subquery_that_has_no_name_is_shown_with_none` in `crates/server/tests/server/earlier_builds.rs`.
