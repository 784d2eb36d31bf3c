# W1900: a machine that was adopted on old metadata is never used

Found by a model running fresh seeds of the simulator.

## How it showed
Seed 7800045 left some groups with five copies, on 0.2.0's code too. It has not been shown on real processes.

## Cause
By reading, `is_stale` in `storage/src/background/registration.rs` keeps the node from registering or applying again once the current store is back.

## Fix
A running node that no leader hears, and whose registration is bound to another machine, starts again, and so applies for the name. It is the rule that tells a node that it was
[written off](N101-a-disk-that-was-declared-lost-or-adopted-away-loses-commits-if-it-returns-with-old-metadata.md). `adopt` also refuses metadata that is known to be old.

## Test
`a_machine_that_was_adopted_on_old_metadata_applies_again_when_the_store_is_back` in `crates/sim/tests/scenarios/adoption.rs`.
