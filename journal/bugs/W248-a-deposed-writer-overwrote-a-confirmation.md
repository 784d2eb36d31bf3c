# W248: a deposed writer overwrote its successor's confirmation

## How it showed
In the simulator, a writer was paused while it confirmed a layout in the metadata store. Its successor confirmed a later one. When the first woke, it put its
older layout back, and the successor did not notice. The confirmation could then not show a volume's value that was written back from between the two
([V2](V2-old-metadata-opens-the-volume.md)). Had the store restarted meanwhile, it would have raised a false doubt.

## Cause
Each of the three writes of a confirmation read its key again and replaced whatever was there, however long ago the writer had last seen that the volume was its own.

## Fix
That is the cause of [W440](W440-a-deposed-writer-spoilt-the-confirmation.md) too, and its fix mends both: each write replaces only what was there while the volume
still bore the writer's claim (`volume/src/provenance.rs`).

## Cost
That of W440.

## Test
`a_deposed_writer_leaves_its_successors_confirmation_alone`, in `crates/sim/tests/scenarios/rollback.rs`.
