# W4002: a partitioned table's replica identity is not restored

Found by a model testing dumps and the runbook.

## How it showed
A partitioned table with `REPLICA IDENTITY USING INDEX` does not restore, so `pg_restore -1` restores nothing.
The dump sets the identity before it attaches the partitions' indexes.

## Cause
`identity_index` in `sql/src/ddl/publication.rs` demands a valid index, which PostgreSQL does not.

## Fix
None yet. Restore without `-1`, and set the identity afterwards.

## Test
`checks/known-bugs/W4002-a-partitioned-tables-replica-identity-is-not-restored.py`.
