# N126: Metadata newer than the disks makes nodes erase their disks

Found by a model reading the project's records.

## How it showed
Metadata newer than the disks makes nodes erase their disks. Put the data folders back to a copy, and keep or restore metadata from a later moment. Most nodes are then below their marks and are condemned, and "a few may erase their disks", which may be the operator's only copy.
Recorded: the last line of "A torn volume" in `docs/runbook.md`; the verdict is `BelowMark` in `crates/protocol/src/trust/disk.rs`. The guard in `crates/storage/src/condemn_guard.rs` should keep a disk until three others of each of its groups answer, so first find out which disks pass it. Cure: only the warning, and `rebuild-metadata`.

## Cause
The guard asked for three sound copies only in the groups where the *metadata* gave the disk a vote. For a node that had been drained since the copy, one voter with its log was enough,
and the two disks of a zone that had been away passed their marks.

## Fix
A disk is given up only once three sound voters answer in every group that it votes in or has a segment of, and in the first group, which stands for the volume if the disk is a spare.
Three disks that pass their marks have every commit that the metadata records. Under metadata that is newer than all the folders, a group that has committed since has at most two.

## Cost
A condemned disk without a seat also waits while one of those groups has fewer than three copies. No repair completes then anyway.

## Test
`no_disk_is_given_up_to_metadata_that_is_newer_than_the_folders` in `crates/sim/tests/scenarios/written_off.rs`.
