# A4: a cancel failed a procedure that had committed all its work

Found by a model that checked a record of clients' requests.

## How it showed
A procedure of an `INSERT` and a `COMMIT` ran beside `pg_cancel_backend`. Of 55 calls that got `57014`, 20 were committed.

## Cause
A cancel that came too late for the commit stayed set, and the empty transaction after the `COMMIT` raised it.

## Fix
[One place now knows whether a request has committed](../request-outcomes.md). A cancel or a timeout is then put off for 100 ms, or until the next commit,
so the call succeeds. If a routine that has begun no query since its commit fails for any reason that invites a retry, the client gets `08007`.
A routine that has gone on to more work fails as in PostgreSQL, and the error's hint says that the commit stands.

The cost is those 100 ms.

## Test
In `crates/server/tests/server/outcomes.rs`: `a_cancel_does_not_fail_a_routine_that_has_committed_all_its_work`.
`a_cancel_after_a_routines_commit_still_stops_what_follows` guards the other side.
