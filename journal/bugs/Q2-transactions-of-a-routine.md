# Q2, X12 and the first case of T11: the transactions that a routine begins

## How it showed

`now()` did not move on after a procedure's `COMMIT`, so a batch job stamped its rows too early, and a loop until a
deadline never ended (Q2). Under a default of REPEATABLE READ, `COMMIT; LOCK TABLE t; SELECT` missed the rows that
the lock had waited for, and `SET TRANSACTION` was refused there (T11).

A `CALL` or `DO` that committed failed with 2D000 unless it was the first statement since the last Sync. At READ
COMMITTED, `SET TRANSACTION ISOLATION LEVEL` failed with 25001 after `SET ROLE`, `LOCK` or `SET CONSTRAINTS` (X12).

## Cause

A routine's new transaction took its time from the client's statement, and its snapshot at once. Routines shared
the rule for statements such as `CREATE INDEX CONCURRENTLY`, which must be alone in their transaction. And
`glance_at_catalog` counted as a query at READ COMMITTED.

## Fix

After `COMMIT` or `ROLLBACK` a routine reads the clock, and only glances at the catalog, which no longer counts as
a query. A routine may commit anywhere in a pipeline outside a block. It still gets 2D000 if an earlier portal of
that pipeline has rows left to compute, since that cannot outlive its transaction.

A routine's statements are already planned, so nothing else counted them as queries, and at first a routine could
change its isolation level after it had read and written. `Plan::admit` now counts the first one.

## Test

`scripts/routine_commits.sql`, the last schedule of `schedules/old_snapshots.txt`, and
`each_call_in_a_pipeline_may_commit` in `server/extended.rs`, all in `crates/server/tests`.
