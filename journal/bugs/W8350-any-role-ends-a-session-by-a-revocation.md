# W8350: any role could end another's session by a revocation

Found by a model in [a try of the fixes](../testing/rows-views-and-revocations.md).

## How it showed
A role changed its own password, and so ended the open `ALTER ROLE … NOLOGIN` of an administrator who was its member. A group's member, a holder of `ADMIN OPTION` and a database's owner could each end a session too. It was never released.

## Cause
The cure for W3903 asked only whether the holder lost something, and counted a group's password as its members' loss.

## Fix
The revoker needs `CREATEROLE` or the right to signal that session. A way to log in is lost only by the role itself.

## Test
`a_role_ends_no_session_that_it_could_not_signal_or_that_loses_nothing`.
