# W502: a confirmation that landed late put the metadata store in doubt

## How it showed
In seed 14009143, writes to the metadata store timed out while the volume grew, and then the writer, a zone and a node were lost. Recovery waited for `vouch`,
and said that the store had restarted unseen. It never had. No commit was lost.

## Cause
A writer confirms a layout in three writes: it undoes the old tie, records the layout, and ties the confirmation to that write. The third timed out, and was still on its way when the
layout changed again. The next confirmation found no tie to undo, so it skipped its first write, and recorded the new layout. The late tie then landed, and named a write that had been replaced.

## Fix
The first write is made even if it changes nothing. The key then has a new version, so no earlier write of it can land (`confirm` in `volume/src/provenance.rs`).

## Cost
One more write to the store, only after a confirmation has been left unfinished.

## Test
`three_copies_suffice_for_a_new_process_though_a_confirmation_landed_late`, in `crates/sim/tests/scenarios/rollback.rs`, and that seed.
