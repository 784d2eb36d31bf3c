# C104: a timeout long after a durable commit gave `08007`

Found by a model testing clients and connectors.

## How it showed
`CREATE INDEX CONCURRENTLY`, or a `DO` block after its `COMMIT`, timed out in a lock wait. In 56 of 360 cases the connection ended with `08007`.

## Cause
A reply that followed a commit had no time beyond its deadline, though it waited only for the writer's confirmation.

## Fix
Only a commit that is not durable, and whose wait began before the deadline, is given up at the deadline. Every other reply has half a second.

## Test
`a_timeout_long_after_a_commit_waits_for_the_writers_confirmation_like_any_error`, in `crates/server/tests/server/outcomes.rs`.
