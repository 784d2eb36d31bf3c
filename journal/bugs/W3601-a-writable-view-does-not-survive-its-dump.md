# W3601: a writable view does not survive its dump

Found by a model testing the last mends of SQL.

## How it showed
A view `SELECT * FROM accounts a` whose table gained a column under 0.2.0 takes writes after the upgrade. Its dump restores read-only, and with `CHECK OPTION` not at all.
A table that was renamed does the same as an alias. So does this release's own rename of a column, if the view has an alias and a subquery that joins by `USING`.
It came with S3's fix, and 0.2.0 restores both views. The changelog warns only of a read-only restore, and only for views of 0.2.0.

## Cause
`has_own_subquery` in `planner/src/bind/write_view.rs` accepts the catalog's subquery only under its table's name. The catalog gives it the view's alias, or the table's former name.

## Fix
None yet, and none was tried. Accepting any alias would restore these, and widen what remains of S3.

## Test
`checks/known-bugs/W3601-a-writable-view-does-not-survive-its-dump.py`, which is expected to fail.
