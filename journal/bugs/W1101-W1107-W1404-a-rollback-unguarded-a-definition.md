# W1101, W1107, W1404: write skew over a definition, after a rollback to a savepoint

Found by a model testing isolation and locks.

## How it showed
A found that a key had no partition, or that a check refused a row, rolled back to a savepoint and parked the payment.
B changed the definition and posted all that was parked. Both committed under `SERIALIZABLE`.

## Cause
Reads of the catalog are not noted. Only the table's lock kept them true, and the rollback freed it.

## Fix
The engine remembers the table locks that a rollback frees. Before it commits writes, the session takes them again and
makes the test that a write makes, which covers partitions and the keys that refer to the table. It tests the columns'
domains too. It fails with `40001` if one has changed, or is locked against it at that moment.

Noting a read of the table's key in the catalog was dropped, since a new foreign key writes only the child's. Noting
the catalog's header was dropped, since any temporary table would then fail the commit.

A definition that no lock ever guarded, such as a function's, is still unchecked (W1405).

## Test
`crates/sql/tests/schedules/ledgerline_only/unguarded_definitions.txt`.
