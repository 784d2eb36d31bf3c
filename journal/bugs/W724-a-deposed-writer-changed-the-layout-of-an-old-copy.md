# W724: the referee took a deposed writer's layout on an old copy for the latest

## How it showed
Seed 34006090 failed `OneHistory: a cut was taken back`, at `2538abaa`. The cut of epoch 12 was recorded, and a fault swapped the store for a copy from epoch 11.
The writer of epoch 11, which had heard of no successor, sent a write that raised the layout from 2 to 3 and changed no voter. It left its epoch 0.3 s later, and the write then landed on the copy.

## Cause
The referee was wrong, as in [W504](W504-a-deposed-claimant-writes-to-old-metadata.md). R13 forbids a write only to a store that the node has found to be behind.
Nobody claimed on the copy, and the current store came back with all twelve cuts. But the referee passed over a copy's value only at the copy's own layout version, so it took this one for the volume's latest.

## Fix
It also passes over a later layout with the copy's epoch, cuts and voters. To match on epoch and cuts alone would pass the seed too, but would hide a change of voters,
by which a deposed writer could get a fourth copy. That, a claim and a cut on the copy are judged as before, as is every commit. Nothing is drawn and nobody waits, so no seed's timing changes.

## Test
`the_referee_passes_over_a_later_layout_with_the_same_voters_on_an_old_copy`, in `crates/sim/tests/scenarios/rollback.rs`, failed before. `the_referee_objects_to_other_voters_on_an_old_copy` shows what is still caught.
The seed passes at `2538abaa` with this change. It is not kept, since later changes of timing lead it past the case.
The referee would now also pass over such a write by a node that knows the copy to be old, which R13 forbids. `a_writer_sends_no_layout_to_a_store_that_it_has_found_old`, in the same file,
counts those writes itself, and fails without the guard in `record` (`volume/src/recorder.rs`).
