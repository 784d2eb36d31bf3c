# I8: a dump does not restore a trigger that is disabled on one partition, so it fires again

Found by a model testing partitions.

## How it showed
**Promise:** docs/partitions.md: "triggers … and `pg_dump` work on them". **Needs:** an operator's step.
**Shows:** `ALTER TABLE free_rides DISABLE TRIGGER fee`, dump, restore. The restore says `trigger "fee" for table "free_rides" does not exist` (2 of 2, and into PostgreSQL too), and a free ride is then charged 30. **Control:** the trigger is not disabled.

## Cause
not traced. Probably `pg_depend` (`crates/sql/src/pg_catalog`) lacks the row from a partition's trigger to its original, so `pg_dump` orders the two by name.

## Fix
None yet.

## Test
`checks/known-bugs/I8-dump-loses-a-partitions-disabled-trigger.py`, which is expected to fail.
