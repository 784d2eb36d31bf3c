# W3801: An emptied store and stopped storage nodes wait for each other

Found by a model testing the record of clients' requests.

## How it showed
Three of six storage nodes were down when etcd lost its data, and the writer ran on. `status` said that commits wait until nodes return. The runbook's MetadataLost says to bring them back, and not to restart the writer.
But each exits at every start: "the data folder belongs to another cluster, or the metadata store has been lost". So those steps never end the stall (P343, P50). Nothing is lost.

## Cause
`Process::cluster` in `storage/src/startup/mod.rs` refuses a disk while the store has no cluster id.
`restore_if_confirmed` in `volume/src/leading/stewardship.rs` writes that id only once four copies of a group have confirmed the writer. The runbook offers a rebuild only "with no writer left".

## Fix
None yet.

## Test
`checks/known-bugs/W3801-an-emptied-store-and-stopped-nodes-wait-for-each-other.py`, which is expected to fail.
