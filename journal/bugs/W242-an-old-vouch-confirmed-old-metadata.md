# W242: an operator's word for one recovery confirmed old metadata in another

## How it showed
In a scripted simulation, an operator vouched for three nodes after a power cut, and the volume ran on. Later the metadata was copied, those nodes were cut off and
replaced, and commits followed. When the copy was restored the volume opened on the three, without those commits, though the restart of the store had been noticed.

## Cause
A `vouch` for three nodes stands in for the fourth reply that a store in doubt needs ([V2](V2-old-metadata-opens-the-volume.md)). The word stayed in
each node's registration until that node next started, which may be months, and so was in every copy of the store from that time.

## Fix
A writer that has recorded its cut and confirmed the store takes the word back for each boot that it has recorded as checked (`retire_vouches` in
`volume/src/provenance.rs`). Such a boot is not doubtful, so the word has no other use.

## Cost
One write to the store for each node that was vouched for. A `vouch` that is given while a writer has checked that boot does not last, so it cannot be given ahead of need.

## Test
`an_operators_word_for_an_earlier_recovery_does_not_confirm_old_metadata`, in `crates/sim/tests/scenarios/rollback.rs`.

A copy that is made between the `vouch` and the first seconds of the next writer still has the word. [W480](W480-a-vouch-came-back-with-a-copy.md) is about that.
