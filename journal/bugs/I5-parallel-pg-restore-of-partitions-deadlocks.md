# I5: pg_restore -j of a partitioned table deadlocks, and leaves indexes out

Found by a model testing partitions.

## How it showed
**Promise:** docs/partitions.md: "`pg_dump` work[s] on them". **Needs:** an operator's step.
**Shows:** twelve partitions of two hash partitions each, a key and five indexes. `pg_restore -j 8` got `40P01` in 14 of 20 restores, and lacked up to four valid indexes; PostgreSQL in 0 of 20. With one index it was 1 of 15. With one level of partitions and `-j 4` it was 0 of 5. **Control:** `-j 1`.

## Cause
`crates/sql/src/ddl/access.rs`, `lock_object` and `lock_all`: DDL on a partition locks upwards, and DDL on the parent downwards, even with `ONLY`. One victim was `CREATE INDEX … ON ONLY bills`.

## Fix
As I18, for the claims too. `ALTER INDEX … ATTACH PARTITION` claimed its tables one by one upwards, and then strengthened the claims. It now takes them all at its start.

## Test
`crates/sql/tests/schedules/online_changes.txt`.
