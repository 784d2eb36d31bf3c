# K229: any role could hold up another's removal

An earlier model noted it, and a model that tried the admitted bugs of 0.3.0 showed it on the real programs.

## How it showed
A temporary view with `'leaver'::regrole` kept a superuser from dropping that role. A role that left `GRANT club TO teller` open kept a superuser from locking the teller out.

## Cause
Stored SQL depends on a role that it names. A membership is stored in its member, so granting one claims the member, and a revocation ended only the sessions of roles that lost by it.

## Fix
Only a role that can manage roles may store a `regrole` constant. PostgreSQL lets nobody, but dumps of 0.3.0 that have one must still restore.
A revocation now also ends a session in its way that changed another role without being able to manage roles. PostgreSQL would let both go on. That would take memberships that are stored apart from their members,
which is a change of format.

## Test
`a_grant_to_another_role_does_not_hold_up_that_roles_revocation`, and `crates/sql/tests/schedules/lasting_meanings.txt`, which PostgreSQL plays too.
The schedule failed on the old code. The other test was not run there.
