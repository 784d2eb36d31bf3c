# W3200: a partial index's key ran on rows that its predicate excludes

Found by a model testing the mends of DDL, views and indexes.

## How it showed
With an index on `steps(a) WHERE positive(a)`, deleting a row with `a = 0` never ended, since `steps(0)` does not. A key that raised `55000` for such a row made it undeletable.
PostgreSQL and 0.2.0 delete it.

## Cause
M116's fix looks for an excluded row's entry under its key, in case the predicate has changed.

## Fix
It does so only if the key calls no routine. That widens what remains of [M116](M116-deleted-row-is-still-found-by-its-index.md): with such a key, a changed predicate alone leaves the entry.
Right programs come before those that replace an immutable function.

A scan that needed only the index's columns still returned the deleted row of such an entry. It now looks the row up too, which costs a table with such an index its index-only scans.

## Test
`crates/sql/tests/schedules/guarded_keys.txt`.
