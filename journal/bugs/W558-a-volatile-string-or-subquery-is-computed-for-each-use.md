# W558: a volatile key with a string or a subquery is computed for each use

## How it showed
Two functions over `WINDOW w AS (ORDER BY md5(random()::text))` see the rows in two orders. `SELECT (SELECT nextval('q')) … ORDER BY (SELECT nextval('q'))` draws two values, and PostgreSQL one.

## Cause
Each use is bound apart, and the copies are not merged.

## Fix
The fix of W555 merged copies that were bound alike, and had to leave these out, because binding drops the aliases and `COLLATE` by which PostgreSQL tells two expressions apart.
Two such copies are now also compared as they are written, as W521 does for aggregates. They are one key if they are written alike, and two if they differ in an alias or an outermost `COLLATE`.
Any other difference is refused with `0A000`. As in PostgreSQL, a key with a subquery stands only for a whole output, and only for the first.

## Cost
The query's parse tree is copied for each comparison of two such keys that are bound alike. `md5(f() COLLATE "C")` beside the key `md5(f())` is now refused.

## Test
In `crates/server/tests/server/grouping_keys.rs`, `a_volatile_string_that_orders_a_window_is_computed_once` and the two tests that begin with `a_volatile_subquery_that_is_an_output` failed before the fix.
So did `crates/server/tests/scripts/shared_keys.sql`, whose expected output is PostgreSQL's.
