# W11106: a move was refused like a new login

Found by a model testing the gateway, on release 0.3.0. A model that reviewed the design found it too.

## How it showed
A switchover ended idle sessions with `53300` if their role had a `CONNECTION LIMIT`, and with `28P01` if its `VALID UNTIL` had passed. Nobody had changed either role.

## Cause
A session was taken up by calling the whole login again.

## Fix
`session/resuming.rs` shares with the login only the entering of a database. It counts the session towards the limits, and is not held back by them. It still refuses a role that has changed or may no longer connect, now with `57P01` and the reason, because a session between two nodes escapes `pg_terminate_backend`.

## Test
`a_session_keeps_its_pid_and_meets_no_limit_on_logins` in `crates/ledgerline/tests/cluster/gateway/moves.rs`. `a_session_that_cannot_move_is_told_why` had a case that demanded the `28P01`, which was removed. The test of real processes fails against release 0.3.0. It stops there at an earlier assertion, which is for another bug of the same test. The finder's script passes now.
