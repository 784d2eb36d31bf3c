# W6000: a failover ends a report that is one request

Found by a model testing the core.

## How it showed
**Promise:** checks/PROMISES.md 90: a snapshot on a replica "outlives failovers". **Needs:** an ordinary fault.
**Shows:** each replica runs a `REPEATABLE READ` report as one call of a routine, and the writer is paused. Both get `57P03`. **Control:** the same queries are sent one by one.
This is what remains of A8 since the fix of W5100. 0.2.0 fails too.

## Cause
`wait_for_writer`, in `crates/sql/src/session/timeout.rs`, waits out a failover only when a request arrives. Each later query of that request reaches `Transaction::snapshot_now`, which refuses at once on a late replica.

## Fix
None yet. Until then, send each query by itself, or retry the report.

## Test
`checks/known-bugs/W6000-a-failover-ends-a-report-that-is-one-request.py`.
