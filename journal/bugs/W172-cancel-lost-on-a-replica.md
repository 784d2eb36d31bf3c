# W172: a replica ignored cancels and timeouts while it waited for the writer

## How it showed
Since [W31](W31-clock-that-stands-still.md), a request to a replica waits up to a second for the writer's word before it runs.
`statement_timeout` did not end that wait. A cancel that came during it was forgotten, so the statement could then run for any time.

## Cause
The wait came before the statement began, and a cancel that comes between statements means nothing.

## Fix
The wait is the session's, and ends on a cancel, on an order to terminate, or at the timeout. The message then runs without the writer's word. If it
takes a snapshot it fails with `57014`, and otherwise, as with `ROLLBACK`, it succeeds. A cancel stays in force for the statement.

## Cost
None. The wait and the statement are timed apart, so together they can take twice the timeout.

## Test
`a_cancel_ends_a_replicas_wait_for_the_writer` and `a_timeout_ends_a_replicas_wait_for_the_writer_and_fails_only_what_needs_it`, in
`crates/server/tests/server/interrupts.rs`.
