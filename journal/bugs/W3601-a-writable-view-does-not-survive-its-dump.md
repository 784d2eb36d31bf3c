# W3601: a writable view does not survive its dump

Found by a model testing the last mends of SQL.

## How it showed
A view `SELECT * FROM accounts a` whose table gained a column under 0.2.0 takes writes after the upgrade. Its dump restores read-only, and with `CHECK OPTION` not at all.
A table that was renamed does the same as an alias. So does this release's own rename of a column, if the view has an alias and a subquery that joins by `USING`.
It came with S3's fix, and 0.2.0 restores both views. The changelog warns only of a read-only restore, and only for views of 0.2.0.

## Cause
`has_own_subquery` in `planner/src/bind/write_view.rs` accepts the catalog's subquery only under its table's name. The catalog gives it the view's alias, or the table's former name.

## Fix
The subquery may have any alias, which narrows S3's fix.

## Test
`earlier_rows::a_view_as_an_earlier_release_dumps_it_takes_writes`.
