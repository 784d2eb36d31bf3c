# U54: logins were refused while a lease was late

## How it showed
A healthy cluster refused a login with `57P03` during a bulk load on a busy disk. With three of six storage nodes paused
for 1.1 s, every login was refused. Tests that connect once could fail in the same way on a busy machine.

## Cause
Storage's acknowledgments renew the writer's lease, so half a second of slow fsyncs lets it lapse. A read then waited
for the next lease, but a login failed at once.

## Fix
A login waits too, until two seconds after the lease's end.

## Cost
A writer that has just been cut off holds a new client for up to two seconds before the client can try its next host.

## Test
`a_login_waits_for_a_lease_that_has_only_just_run_out`, in `crates/server/tests/server/roles.rs`.
It times the refusal and the renewal, so that a test which is itself held up for two seconds does not fail.
