# W3102: A large commit's changes fell short of its end

Found by a model testing the fixes for old disks, by running the simulator's seeds.

## How it showed
Seeds with a change log failed with `ChangesReplay: a commit has the wrong length`. No release had it.

## Cause
The fix for [X101](X101-slot-holds-far-more-than-its-bound.md) counted an overflow's descriptions in its commit's length. A reader advances only by changes, so its positions no longer reached the commit's end.

## Fix
Those descriptions count in the gap after the block, with the block's own. A slot's bound sees the same total. Having readers advance by descriptions was dropped, as they would pass the end of a commit that 0.2.0 stored.

## Test
`the_first_thirty_seeds_with_a_change_log_pass` in `crates/sim/tests/scenarios/seeds.rs`, unchanged.
