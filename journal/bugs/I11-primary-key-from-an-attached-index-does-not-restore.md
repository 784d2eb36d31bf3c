# I11: a primary key made from an attached index does not restore, and a foreign key is lost with it

Found by a model testing partitions.

## How it showed
**Promise:** docs/partitions.md: keys, foreign keys and `pg_dump` work. **Needs:** a rare mixture.
**Shows:** `ALTER TABLE bills_1 ADD PRIMARY KEY USING INDEX` on its part of the parent's unique index succeeds. Ledgerline then refuses its own dump's `ATTACH PARTITION` and the foreign key to the parent (2 of 2), and stores an orphan. **Control:** no `USING INDEX`.

## Cause
`crates/sql/src/ddl/table/constraint.rs`, `adopt_index`, ignores `inherits`, and makes a state that `is_same_index` forbids.

## Fix
`ALTER INDEX … ATTACH PARTITION` takes a partition's primary key as its part of a unique index, as PostgreSQL does.

## Test
`crates/sql/tests/scripts/accepted_definitions.sql`.
