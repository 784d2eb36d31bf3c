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
With the first edition all three seeds failed again. An edition fixes the faults but not the product's timing, so no test demands that they go on failing.
`the_seeds_that_found_a_needless_refusal_to_rebuild_fail_in_no_other_way`, in `crates/sim/tests/scenarios/seeds.rs`, runs them all.
