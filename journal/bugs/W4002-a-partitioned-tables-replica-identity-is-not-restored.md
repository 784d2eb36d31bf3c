# W4002: a partitioned table's replica identity is not restored

Found by a model testing dumps and the runbook.

## How it showed
A partitioned table with `REPLICA IDENTITY USING INDEX` does not restore, so `pg_restore -1` restores nothing.
The dump sets the identity before it attaches the partitions' indexes.

## Cause
`identity_index` in `sql/src/ddl/replication/publication.rs` demands a valid index, which PostgreSQL does not.

## Fix
A partitioned table's index need not be valid to be its replica identity.

## Test
`crates/server/tests/server/dumps.rs`: `what_relies_on_a_partitioned_key_is_restored_before_the_key_is_valid`.
