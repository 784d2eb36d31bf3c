# A subscription wrote to a template while it was copied

## How it showed
Found by a model testing partitions. The copy had half of some transfers.

## Cause
A worker that reconnected did not take the claim on its database that a login takes, so it got in after the template
was found empty.

## Fix
A worker holds that claim until its session can be seen. Holding it in each transaction was dropped, since `CREATE
DATABASE` would then wait for a whole first copy, with logins queued behind it. The node's other background sessions
change a database only by DDL, which takes the claim.

## Test
`subscription_workers::a_worker_waits_outside_a_database_that_is_being_copied`, in the server.
