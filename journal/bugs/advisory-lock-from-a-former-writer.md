# Two clients held one advisory lock after a switchover

## How it showed
Both had asked for the writer. One connected before the switchover and one after, and `pg_try_advisory_lock(42)` was true for both.

## Cause
Each node has its own advisory locks, and a former writer keeps its connections. It ended only those that already held a lock, or that tried to write.

## Fix
A session that has seen its node as the writer is ended with `57P01` if it asks for an advisory lock while the node is a replica. That is tested
again once the request returns, since the node may step down during a wait.

## Cost
A reader whose replica has been the writer meanwhile must connect again to take an advisory lock there.

## Test
`a_session_that_has_seen_the_writer_gets_no_advisory_lock_from_a_replica`, in `crates/server/tests/server/roles.rs`.
