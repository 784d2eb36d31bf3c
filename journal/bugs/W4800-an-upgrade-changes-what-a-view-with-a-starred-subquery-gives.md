# W4800: an upgrade changes what a view with a starred subquery gives

Found by a model testing the mends of SQL and drivers.

## How it showed
On 0.2.0, `SELECT id, (SELECT * FROM fee) FROM pay ORDER BY cents DESC LIMIT 1` sorted by `pay.cents`. After the upgrade that view sorts by the subquery and gives another row, and `verify` does not name it. Others fail with `42702`.
It came with the mend that names such a subquery as PostgreSQL does.

## Cause
`bound_name`, called in `planner/src/bind/select.rs`, also renames the outputs of stored SQL, which 0.2.0 called `?column?`.

## Fix
In stored SQL a star gives no name. New views are stored with that star written out.

## Test
`a_stored_subquerys_star_gives_it_no_name` in `crates/server/tests/server/earlier_builds.rs`.
