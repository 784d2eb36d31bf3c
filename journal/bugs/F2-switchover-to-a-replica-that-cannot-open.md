# F2: a switchover gives up a working writer for a replica that cannot open the volume

Found by a model testing recovery and repair.

## How it showed
**Promise:** docs/design.md, "The writer goes on committing until its successor has checked that it can serve". **Needs:** an operator's step, and a partial cut.
**Shows:** 12 storage nodes. db-2 reaches only the six of the first group. `switchover --to db-2`. Expected: a refusal at no cost. Got: commits stop three times for over 4 s, the epoch goes from 1 to 7, and the command fails (2 of 2). **Control:** db-2 is cut off from the first group too, and the refusal costs nothing.

## Cause
`crates/volume/src/reach.rs`: `confirm_write_quorum` and `watch_storage` ask only `groups.first()`. SIGTERM and the automatic hand-overs go by the same test.

## Fix
A successor asks every voter, and claims only with four answers from each group. One that refuses an offer says for two seconds that it is unfit, so an offer to any replica passes on to the next.

## Test
`a_replica_that_reaches_only_some_groups_is_passed_over`, in `crates/sim/tests/scenarios/handover.rs`.
