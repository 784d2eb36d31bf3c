# C101: a `COMMIT` was ended by a timeout that had been lifted

Found by a model testing clients and connectors.

## How it showed
After `SET LOCAL statement_timeout = 0` and a long statement, the `COMMIT` got `08007` on a healthy cluster. A timeout that was set
in the same request did not bound a `COMMIT` at all.

## Cause
The connection copied the setting at the start of each message, and paired it with the last deadline that any statement had had.

## Fix
Each statement records its own timeout, or that it has none, and the clearance of its replies carries the deadline to the outbox.

## Test
`a_commit_waits_under_its_own_timeout_and_not_an_earlier_statements`, in `crates/server/tests/server/outcomes.rs`.
