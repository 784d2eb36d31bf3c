# W440: a deposed writer spoilt its successor's confirmation of the store

## How it showed
By reading, and then in the simulator. A writer was paused just after a change of the layout, and a replica took over and changed the layout again.
The first writer then woke up. Later a zone and a node were lost, and the database nodes restarted. Recovery said that the metadata store had restarted unseen,
and waited for `vouch`, though the store had run all the time. Nothing was lost.

## Cause
A holder confirms the store with up to three writes (`volume/src/provenance.rs`), and each started over after a conflict. So the writer that woke up finished its
confirmation on top of its successor's, with the version of a key that had since been written again. The successor confirms once for each layout, and did not notice.

## Fix
Between reading a key and writing it conditionally, the holder now checks that the volume's value still names its claim. A successor confirms after it has claimed,
so a late write either fails or comes before the successor's. That rests on no clock. It also keeps a deposed writer from confirming an older layout or an earlier start of the store.

## Cost
Up to three more reads of the volume's value after each change of the layout, and one after each start of the store. No commit waits for them.

## Test
`three_copies_suffice_for_a_new_process_though_a_deposed_writer_confirmed_the_store_late`, in `crates/sim/tests/scenarios/rollback.rs`.
