# W243: a store that was restored between two reads was believed

## How it showed
The script of [W190](W190-a-watch-that-had-seen-nothing.md) failed when the timing changed a little. The store came up empty and was then restored to an old copy.
A deposed writer went on with three replaced nodes, without the later commits.

## Cause
A node without a watch read the confirmation first, and the volume's value last. The empty store had no confirmation, which is no reason for doubt, and the old copy
then supplied the value. A claim likewise read the value only after it had judged the store, even if that was empty.

## Fix
The node first makes sure that the store has a volume, so the confirmation that it reads is from that store or a later one (`judge` in `volume/src/provenance.rs`).
Only the first claim of a new volume goes on from a store that was found empty.

## Cost
A node without a watch reads the volume's value once more before it claims.

## Test
`old_metadata_is_refused_by_a_node_that_began_to_read_the_store_while_it_was_empty`, in `crates/sim/tests/scenarios/rollback.rs`, restores the store after each read in turn.
