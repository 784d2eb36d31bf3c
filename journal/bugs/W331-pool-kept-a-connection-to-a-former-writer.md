# W331: a pool kept a connection to a former writer

## How it showed
In one run of `four_drivers_make_each_transfer_once_through_a_crash_and_a_switchover`, the Go example got `25006` for minutes after the switchover.

## Cause
A connection that gets `25006` from a former writer is closed, so that its pool looks for the new one. That was done only if the node had been the
writer at the login. But pgx asks for `transaction_read_only` after its login, and so can accept a node that was promoted in between. A later switchover
then left it that connection for good. The run's log does not prove this order of events, but it fits, and the test below shows the defect.

## Fix
A connection counts as the writer's if its node was the writer at the end of any request.

## Cost
A reader's connection to a replica that has been the writer meanwhile is closed if it tries to write.

## Test
`a_connection_that_began_on_a_replica_and_found_it_the_writer_is_closed_too`, in `crates/server/tests/server/roles.rs`.
