# W6000: a failover ends a report that is one request

Found by a model testing the core.

## How it showed
**Promise:** checks/PROMISES.md 90: a snapshot on a replica "outlives failovers". **Needs:** an ordinary fault.
**Shows:** each replica runs a `REPEATABLE READ` report as one call of a routine, and the writer is paused. Both get `57P03`. **Control:** the same queries are sent one by one.
This is what remains of A8 since the fix of W5100. 0.2.0 fails too.

## Cause
`wait_for_writer`, in `crates/sql/src/session/timeout.rs`, waits out a failover only when a request arrives. Each later query of that request reaches `Transaction::snapshot_now`, which refuses at once on a late replica.

## Fix
A statement in the middle of a request now waits for the writer as a request does, if its transaction keeps a snapshot and the replica is half a second behind (`Transaction::outwait_failover`).
That covers a routine's queries, its expressions and the calls of stable functions. The check of freshness is unchanged, so a late replica still reads nothing.

## Cost
One more look at the clock for each such statement on a replica.

## Test
`a_routine_that_keeps_a_snapshot_on_a_late_replica_waits_for_the_writer_between_its_queries`, in `crates/server/tests/server/roles.rs`.
