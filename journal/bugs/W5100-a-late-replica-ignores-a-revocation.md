# W5100: a late replica ignores a revocation

Found by a model testing the mends of failover and dumps.

## How it showed
A role had a `REPEATABLE READ` transaction on a replica that lost its link to the writer. Its rights were revoked, and 8 s later it read a table for the first time. A cached table was still read after 60 s. That breaks promise 67.
It came with the mend of A8. Before that, the statement got `57P03`.

## Cause
`snapshot_to_go_on` and `latest_known`, in `engine/src/transaction/mod.rs`, skip the check of freshness once the snapshot is fixed. So `CatalogCache::reload` takes rights from a catalog of any age.

## Fix
None yet.

## Test
`checks/known-bugs/W5100-a-late-replica-ignores-a-revocation.py`, which is expected to fail.
