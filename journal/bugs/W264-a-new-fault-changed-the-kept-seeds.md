# W264: a new fault gave every kept seed another story

## How it showed
Three rebuild seeds that failed because of [V7](V7-N3-N5-K1-rebuild-refuses-a-sound-fleet.md) began to pass, though V7 had not been mended.

## Cause
A seed shuffles the list of faults and takes the first few. One more fault in the list, and one more draw in `pause_with_clock`, gave each seed
other faults. So the seeds in `seeds-that-failed.txt` no longer met what they were kept for either.

## Fix
A plan names an edition of the faults, and a change to them applies only from its own edition on. Kept seeds name theirs. The first edition is
the faults just before this change, so seeds that had been given another story by earlier changes do not get their first one back.

## Cost
Each change to the faults leaves a condition behind.

## Test
`the_metadata_is_rebuilt_unaided_just_after_a_repair_or_after_nodes_have_joined`, in `crates/sim/tests/scenarios/seeds.rs`, expects those seeds to fail.
