# W1101: write skew under SERIALIZABLE, when a key has no partition yet

Found by a model testing isolation and locks.

## How it showed
**Promise:** P99. **Needs:** a rollback to a savepoint, beside a new partition. PostgreSQL 15 has this hole too, but P99 has no such exception, and scans here close it.
**Shows:** A updates account 15 by key, finds none, rolls back to its savepoint and parks the credit. B adds the partition, and opens the account with all that is parked. Both commit: the balance is 0, and 500 stay parked. A caught "no partition" error of an `INSERT` does the same, and so does `ATTACH` (once each). **Control:** the partition exists.

## Cause
`ScanningPartitions::start` in `crates/sql/src/exec/partitions.rs` notes a read of the parent's own tree. `leaf_with_key` there, and `route` in `exec/modify/row.rs`, do not. Only the table's lock kept their answer true, and the rollback frees it.

## Fix
None yet.

## Test
`checks/known-bugs/W1101-write-skew-when-a-key-has-no-partition-yet.py`, which is expected to fail.
