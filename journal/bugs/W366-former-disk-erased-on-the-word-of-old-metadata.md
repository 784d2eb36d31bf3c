# W366: a former disk's files were erased on the word of old metadata

## How it showed
In the simulator, in two ways. The metadata and five disks were put back to copies from before the sixth disk had its seats. That disk had lost its journal, and was
given up at once, with no alarm. Recovery chose its node for a fourth copy, and its layers, with the only copy of fifty commits, were erased for their room.

And files that were [set aside](W220-condemned-disk-that-cannot-speak-for-its-commits.md) were erased when metadata from before the last failover was put back
just as their node had started.

## Cause
The question whether the volume has a disk's log (`storage/src/second_opinion.rs`) trusted the metadata. It skipped each group in which the disk had no vote,
and every group if there was no record of the volume. It also counted a copy that was past the disk's last slice, though that copy had got there by a cut which
annulled the slice, and which the metadata had forgotten.

## Fix
Some voter must have the disk's slices in every group that it has any of, seated or not, and the metadata must know the group. An answer counts only if its
node's history is part of the recorded one. A disk with a log waits while there is no record of the volume. This only ever withholds a verdict or a removal.

## Cost
A damaged disk that has already been replaced now waits for one voter of each of its former groups. Recovery needs three of them, so it waits no longer for that.
On metadata that the other nodes know to be old, a damaged disk waits until the metadata is rebuilt, as the volume does.

## Test
`a_damaged_disk_keeps_its_layers_though_old_metadata_does_not_know_its_seats` and `files_that_are_set_aside_are_not_erased_when_old_metadata_is_put_back`,
in `crates/sim/tests/scenarios/disks.rs`. There too, `a_damaged_disk_waits_while_the_metadata_is_from_before_the_volume_was_made` has no record of the volume,
and `a_damaged_disk_waits_while_the_metadata_lacks_a_stripe_that_it_has_commits_of` has a group that the metadata lacks. The two tests after those bound the cost:
a recovery that needs a damaged disk's node still gets it.
