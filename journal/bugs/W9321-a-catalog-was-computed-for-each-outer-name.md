# W9321: a catalog was computed anew for each outer name

Found by a model that timed [the new short cuts](../reading-less.md) beside the last release. No release had it.

## How it showed
There were 100 schemas, each with the same four tables. These times are from a crowded machine, where the new build was about 1.8 times slower on equal plans, since it was a `quick` one.

| Query | Last release, ms | With keys, ms |
|---|---|---|
| Each table's number of rows in `information_schema.columns`, by a subquery | 58 | 1,986 |
| The same by a join | 35 | 1,488 |
| Each relation's array type, by `typname = '_' \|\| relname` | 22 | 4,233 |

## Cause
A look-up by a name took the place of the hash table that the statement used to make once. It was taken to find one object. But a name has an object in each schema, and an array's name
describes every array type. So the work was quadratic.

## Fix
A name is a key only if it is the same for the whole statement. An oid may still come from an outer row, since it has one object.

## Test
`a_catalog_is_not_computed_anew_for_each_outer_name` in `crates/server/tests/server/short_cuts.rs`.
