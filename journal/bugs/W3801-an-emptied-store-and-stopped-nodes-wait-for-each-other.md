# W3801: An emptied store and stopped storage nodes wait for each other

Found by a model testing the record of clients' requests.

## How it showed
Three of six storage nodes were down when etcd lost its data, and the writer ran on. `status` said that commits wait until nodes return. The runbook's MetadataLost says to bring them back, and not to restart the writer.
But each exits at every start: "the data folder belongs to another cluster, or the metadata store has been lost". So those steps never end the stall (P343, P50). Nothing is lost.

## Cause
`Process::cluster` in `storage/src/startup/mod.rs` refuses a disk while the store has no cluster id.
`restore_if_confirmed` in `volume/src/leading/stewardship.rs` writes that id only once four copies of a group have confirmed the writer. The runbook offers a rebuild only "with no writer left".

## Fix
An open writer that hears three copies of every group, and has found the store empty for eight seconds, puts back its state as it is, with no jump in the epoch. The store held that value, or would have after the write under way.
So if the writer has a successor after all, the result is an old copy, which R13 refuses. A successor that can commit has had those seconds to put its own state back.
With fewer than three copies a successor is likely enough that the store is left to it, and the runbook now sends the operator to a rebuild.

## Test
`nodes_that_were_down_when_the_store_was_emptied_can_start_beside_a_writer_with_three_copies` and `a_deposed_writer_that_hears_two_copies_leaves_an_emptied_store_to_its_successor`, in `crates/sim/tests/scenarios/stewardship.rs`.
