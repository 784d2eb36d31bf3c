# A6: a connection was ended with `40001`, which says to retry on it

Found by a model that checked a record of clients' requests.

## How it showed
A session had a transaction open during a switchover. Its next statement got `40001`, and its `ROLLBACK` found the connection closed.

## Cause
The outbox ended the connection with the engine's error for a deposed writer.

## Fix
`last_error`, which makes every connection's last message, gives `57P01` in place of `40001`. The cause is in the detail.
Two tests in `held_replies.rs` had pinned the old code, and now pin the new one.

## Test
`a_connection_that_a_failover_ends_is_not_told_to_retry_on_itself`, in `crates/server/tests/server/outcomes.rs`.
