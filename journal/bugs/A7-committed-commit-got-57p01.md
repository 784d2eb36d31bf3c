# A7: a durable `COMMIT` was reported as `57P01`

Found by a model that checked a record of clients' requests.

## How it showed
`pg_terminate_backend` met a `COMMIT` that was sent by the extended protocol. The driver raised `57P01`, and in 20 of 49 such cases the rows were there.

## Cause
The connection ended between the Execute and its Sync. The fatal error followed the commit's tag in one request, and a driver reports the error.
Only the outbox asked whether a commit was ordered, and only of the replies that it still held.

## Fix
[One place now knows whether a request has committed](../request-outcomes.md). Any error that ends the connection in such a request is `08007`.
That covers its kin: `COMMIT AND CHAIN` in a session that has lost its locks, a routine that is ended after its `COMMIT`, and a later reply
that the outbox gives up after the commit's tag has left.

## Test
In `crates/server/tests/server/outcomes.rs`: `a_session_that_is_ended_between_its_commit_and_the_sync_has_an_unknown_outcome`,
`a_reply_that_is_given_up_after_its_requests_commit_was_sent_has_an_unknown_outcome`, and the generated
`no_ending_of_a_transaction_is_misreported_under_cancels_and_terminations`.
