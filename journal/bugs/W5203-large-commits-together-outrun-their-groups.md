# W5203: large commits together outrun their groups

Found by a model testing the mends of emptied stores, growth and SQL.

## How it showed
With the store down and groups of 2 MB, four commits of 9 MB arrived together. They waited for the store, and so did a `DELETE` of one row.
One after another, two succeed and two get 53000. It is a part of U59 that remains.

## Cause
`groups_for` in `volume/src/leading/growth.rs` reserves nothing, so each commit counts the same unused pages.

## Fix
None yet. Bring the store back.

## Test
`checks/known-bugs/W5203-large-commits-together-outrun-their-groups.py`, which is expected to fail.
