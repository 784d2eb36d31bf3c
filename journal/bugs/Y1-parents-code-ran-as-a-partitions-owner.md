# A table's owner ran its code as a partition's owner

## How it showed
Found by a model testing rights. A tenant's function ran as the superuser who had added a partition.

## Cause
`ALTER TABLE` reached partitions that its role did not own, and restricted work took the partition's owner even for
rules that came from above.

## Fix
`ALTER TABLE` and renaming need the ownership of the partitions that they reach, as in PostgreSQL. That alone leaves
`CREATE INDEX`, `ledgerline_verify`, `ALTER TYPE` and a superuser's own maintenance, so restricted work now takes the
weakest of the rules' authors ([design](../rules-of-a-write.md)). Unlike in PostgreSQL, a role can neither build an
index with a user's function on another's partition, nor detach that partition with such a rule.

## Test
`partition_rights.txt` and `ledgerline_only/owners_of_rules.txt`, in `crates/sql/tests/schedules`.
