# W3700: a null in a column that draws from a sequence stops `--way-back`

Found by a model testing the last mends of disks, backups and import.

## How it showed
A column's default was `nextval`, and one row had a null there. `--finish --way-back` failed before the pause with `invalid input syntax for type numeric: ""`, which names no table.
It came with W3401's fix. 0.2.0 moved that database.

## Cause
`strays` in `import/sequences.rs` reads each value as `concat(column)::numeric`, and `concat` of a null is the empty text.

## Fix
Nulls are left out.

## Test
`the_way_back_takes_nulls_and_keys_that_are_drawn_again` in `crates/ledgerline/tests/cluster/replication/import_edges.rs`.
