# A partition's row was cast to its parent's type by position

## How it showed
Found by a model testing partitions. `(e::entries).*` exchanged debit and credit.

## Cause
A table's whole row is bound as a `ROW` of its columns, and any `ROW` took another row type field by field.

## Fix
A partition's row converts to an ancestor's type by name. A row that has a named type converts to no other by
position, and gets `42846` as in PostgreSQL; that closes casts to a partition and between siblings too. Stored SQL
keeps a cast by name once the partition is detached. PL/pgSQL's assignments go by position, as in PostgreSQL.

A `record` variable does not know which table its row came from. Its cast goes by name if its fields are the
target's in another order.

## Test
`crates/sql/tests/scripts/partition_rows.sql`, and the generated `differential::partitions`.
