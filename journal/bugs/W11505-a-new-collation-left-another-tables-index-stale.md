# W11505: a column's new collation left another table's index stale

Found by a model that compared the answers of SQL with PostgreSQL's.

## How it showed
One table stored another's rows, with a unique index on `lower` of a field. The other table's column was then given `COLLATE "C"`. The index missed its rows, and admitted a duplicate.

## Cause
A stored row type may not have a field retyped, but that test compared the type and the modifier alone. [One value for a type](../a-type-with-its-modifier-and-collation.md) has the common cause.

## Fix
The test is `Catalog::have_same_type`, so the `ALTER` gets `0A000`, as in PostgreSQL. `verify` names what such an `ALTER` has already spoilt, and `REINDEX` fixes the index.

## Test
`a_definition_keeps_its_collation_or_is_refused`, in `crates/ledgerline/tests/cluster/differential/collations.rs`.
The newest test was not run on the old code. The finder's script failed there, and passes now.
