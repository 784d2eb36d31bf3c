# W2202: a view's row in a record is reordered by name

Found by a model that tested the mends of commits' outcomes under faults.

## How it showed
It stores a second payment where 0.2.0 stores its reversal. PostgreSQL refuses the cast. It came with I3's fix.

## Cause
`in_order_of` takes any relation's row for a partition's. It should demand the fields of one of the target's partitions.

## Fix
A record is put in a table's order only if it has the names and column ids of one of that table's partitions, and is otherwise refused.
A record still does not know its relation, so the row of a view that has exactly a partition's columns is taken for that partition's.

## Test
The end of `crates/sql/tests/scripts/partition_rows.sql`.
