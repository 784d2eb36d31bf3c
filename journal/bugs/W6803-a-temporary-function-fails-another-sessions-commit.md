# W6803: a temporary function fails another session's commit

Found by a model testing the mends of grouping, enums and routines' catalogs.

## How it showed
A `SERIALIZABLE` transaction only inserts `round(1.5)`. Another session creates `pg_temp.round`, which can take no such call, and the commit gets `40001`. A transaction that has also read a table commits.

## Cause
`confirm_no_new_overload` in `catalog/src/store.rs` counted temporary functions, which `key_of_name` leaves out. It came with the fix of W3301.

## Fix
It leaves them out too.

## Test
The last schedule of `crates/sql/tests/schedules/replaced_functions.txt`.
