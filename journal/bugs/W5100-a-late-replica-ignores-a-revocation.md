# W5100: a late replica ignores a revocation

Found by a model testing the mends of failover and dumps.

## How it showed
A role had a `REPEATABLE READ` transaction on a replica that lost its link to the writer. Its rights were revoked, and 8 s later it read a table for the first time. A cached table was still read after 60 s. That breaks promise 67.
It came with the mend of A8. Before that, the statement got `57P03`.

## Cause
`snapshot_to_go_on` and `latest_known`, in `engine/src/transaction/mod.rs`, skip the check of freshness once the snapshot is fixed. So `CatalogCache::reload` takes rights from a catalog of any age.

## Fix
Every statement needs a fresh replica again. A transaction with a snapshot waits for that instead (A8).

## Test
`a_snapshot_on_a_late_replica_waits_for_the_writer_and_reads_nothing_meanwhile`, in `crates/server/tests/server/roles.rs`.
