# U51: a handover went to the dead process of a restarted replica

## How it showed
A handover to a replica that had just restarted, as in a rolling restart, sometimes reached nobody. The writer had given
up its epoch by then, so commits waited for an ordinary failover, which any node might win.

## Cause
Each process subscribes to the feed under an id of its own. The old process still counted as recently heard, and was
listed under the same name as the new one. The list was also refreshed only by a timer, so the new process could serve
before it was listed.

## Fix
Of the subscribers with one name, only the one that was heard last is listed. A new subscriber refreshes the list at
once.

## Test
`a_switchover_to_a_replica_that_has_just_restarted_goes_to_its_new_process`, in
`crates/sim/tests/scenarios/failover.rs`.
