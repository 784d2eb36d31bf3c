# I8: a dump does not restore a trigger that is disabled on one partition, so it fires again

Found by a model testing partitions.

## How it showed
**Promise:** docs/partitions.md: "triggers … and `pg_dump` work on them". **Needs:** an operator's step.
**Shows:** `ALTER TABLE free_rides DISABLE TRIGGER fee`, dump, restore. The restore says `trigger "fee" for table "free_rides" does not exist` (2 of 2, and into PostgreSQL too), and a free ride is then charged 30. **Control:** the trigger is not disabled.

## Cause
`pg_depend` lacked the row from a partition's trigger to its original, so `pg_dump` ordered the two by name.

## Fix
`pg_depend` has both rows that PostgreSQL has.

## Test
`crates/sql/tests/scripts/accepted_definitions.sql`.
