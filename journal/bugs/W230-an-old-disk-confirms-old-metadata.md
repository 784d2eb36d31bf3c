# W230, W231, W240: an old disk confirmed old metadata

## How it showed
In a scripted simulation, three storage nodes were cut off and replaced, and commits followed. The metadata and one other node's disk were
then put back to copies from before. That disk's local mark gave it away, yet the volume opened on the three replaced nodes, without the later commits.
W231 is the same with three old disks, and replaced nodes that have restarted. W240 is the same with one old disk whose machine has rebooted, so that it is merely doubtful.

## Cause
After an unseen restart of the store, recovery wants a fourth reply, since that node would know of a replacement
([V2](V2-old-metadata-opens-the-volume.md)). It counted the reply of a disk that had been put back, and so had forgotten it.

## Fix
W231 came with the fix of [W211](W211-three-intact-disks-waited-for-a-fourth.md), which was undone.

While the layout is in doubt, a disk that is known to be old does not count among the four replies, and one doubtful disk is discounted too
(`unconfirmed` in `crates/protocol/src/recovery/mod.rs`).

## Cost
After an unseen restart of the store, recovery waits for another node or for `vouch` in two more cases: three sound disks and any number of old
ones answer; or just four answer, and the machine of one has rebooted. If two have rebooted, it needed five already.

## Test
`disks_that_are_known_to_be_old_do_not_confirm_old_metadata`, `an_old_disk_on_a_machine_that_has_rebooted_does_not_confirm_old_metadata`,
`three_old_disks_and_three_replaced_nodes_that_restarted_do_not_confirm_old_metadata` and `metadata_copied_during_a_stall_does_not_make_up_for_three_old_disks`, in `crates/sim/tests/scenarios/rollback.rs`.

## What remains
Three replaced nodes and two old disks on rebooted machines still confirm old metadata. If the three have rebooted too, those are the very
replies of a power cut that kills one disk, which must need no operator ([three old disks](../old-disks.md)). So does one old disk that fits its
local mark ([W150](W150-one-old-disk-that-fits-its-local-mark.md)): those are the replies of a restart of all processes while a zone is out.
The README counts both under V2. `two_old_disks_on_machines_that_have_rebooted_do_not_confirm_old_metadata` is expected to fail.
