# W9320: a catalog's key failed behind its guard

Found by a model that compared [the new short cuts](../reading-less.md) with PostgreSQL. No release had it.

## How it showed
`SELECT (SELECT count(*) FROM pg_class WHERE relname = n AND oid = n::regclass) FROM (VALUES ('missing')) v (n)` failed with `42P01`. PostgreSQL and the last release give 0.

## Cause
The scan computed its key, `n::regclass`, before any row had met the condition that was written first.

## Fix
A key that cannot be computed is not used. The condition is still in the scan's filter, which raises the error if a row reaches it.

## Test
`an_earlier_condition_guards_the_key_of_a_catalog` in `crates/server/tests/server/short_cuts.rs`.
