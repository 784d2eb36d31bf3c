# W11107: after a move, a driver's pid named another session

Found by a model testing the gateway, on release 0.3.0.

## How it showed
After a switchover, a library that cancels by `pg_cancel_backend` and the pid of its login struck other connections of its pool.

## Cause
Every node counted its pids from 1, and a session got a new one when it moved.

## Fix
A node claims blocks of 262,143 pids in the metadata store, and a session's pid is in its ticket. A node that cannot claim its next block goes round its present one. The blocks come round after 8,191 claims, and a session whose pid is then taken gets another.

A session can come back to a node that has not yet noticed its old link's end. Each channel therefore has a number, and the later one displaces the earlier.

## Test
`a_session_keeps_its_pid_and_meets_no_limit_on_logins` in `crates/ledgerline/tests/cluster/gateway/moves.rs`, and the unit test of `crates/sql/src/session/pids.rs`. The test of real processes fails against release 0.3.0. The finder's script passes now.
