# A partition's row was not accepted as its parent's type

## How it showed
Found by a model testing partitions. A trigger that passed `NEW` to a function of the parent's row failed every write
with `42883`.

## Cause
The binder had no such conversion.

## Fix
The cast of I3 is implicit. A call that finds no function is tried again with its rows as their ancestors', and
`UNION`, `CASE` and the like take the highest table. Types do not know their tables' ancestors, so this is the
binder's work and not the resolver's. An operator or a call that fails is also tried with a row as an item of the
array beside it, and a SQL function's result is converted by its fields' names.

## Test
`crates/sql/tests/scripts/partition_rows.sql` and `partition_results.sql`, and the generated `differential::partitions`.
