# W4801: indexes on a tsquery are not rebuilt

Found by a model testing the mends of SQL and drivers.

## How it showed
After an upgrade from 0.2.0, unique indexes on `to_tsquery` and three of its kin admitted a second "счёт". A partial index with one in its predicate lacked a row. `verify` names them. It came with the fix of S38.

## Cause
`CHANGED_BUILTINS` in `sql/src/ddl/upgrades/outdated_indexes.rs` has only the functions that make vectors.

## Fix
The list has every function that makes lexemes.

## Test
Two more cases of `indexes_on_what_is_now_computed_otherwise_are_rebuilt` in `crates/server/tests/server/earlier_rows.rs`.
