# A8: a failover from a paused writer aborts every busy long snapshot on the replicas with `57P03`

Found by a model testing a record of clients under faults.

## How it showed
**Promise:** checks/PROMISES 90: a snapshot "On a replica … outlives failovers" (P94). design, R10: a late replica "refuses new snapshots". **Needs:** an ordinary fault.
**Shows:** Each replica has a `REPEATABLE READ READ ONLY` report that runs statement after statement, as `pg_dump` does. The writer is paused, and a replica takes over. Expected: the reports go on from their snapshots. Got: each has `57P03` after a second, which aborts it. 8 of 8 reports in 4 runs. After a kill or a switchover they go on, as those take under a second. A snapshot that is used while its replica is the writer ends with `40001` at the next switchover (tried once). **Control:** the reports are silent during the failover, as in the scenario `old-snapshots`, and go on after it.

## Cause
`Transaction::statement` in `crates/engine/src/transaction/mod.rs` calls `snapshot_now`, and so `check_fresh`, for each statement, even if the transaction has its snapshot already.

## Fix
A request of a transaction that has its snapshot waits ten seconds longer for the replica to be fresh, which outlasts a failover. A longer outage still ends it. The first fix let it read on from a late replica, which ignored revocations (W5100).
A snapshot that is used while its node is the writer ends with that term, as any transaction on a writer does.

## Test
`a_snapshot_on_a_late_replica_waits_for_the_writer_and_reads_nothing_meanwhile`, in `crates/server/tests/server/roles.rs`.
