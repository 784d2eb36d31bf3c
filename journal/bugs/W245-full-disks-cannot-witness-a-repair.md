# W245: disks with no room to overwrite hold up their own replacement

This is still open.

## How it showed
In a scripted simulation four disks of a group filled to the last block, on a file system where an overwrite needs room too, as on Btrfs and ZFS. New nodes were added,
but commits went on waiting. One such disk is enough once a zone and a node are lost. With disks that overwrite in place, the repair finishes.

## Cause
Since the fix of [V2](V2-old-metadata-opens-the-volume.md), a newcomer is seated only once three voters have stored an assignment that names it. These disks can store nothing.

## Fix
None. A node that had only heard of the newcomers would forget them at its next start, and four such nodes would then confirm an old copy of the metadata. That loses commits,
which is worse than this wait. Making a little room on the disks ends it.

Two other cures were weighed, and not built. The orders are already overwritten in place, in files that are written to their full size beforehand, and that is just
what these file systems refuse. A ballast file could be given up for the orders, but whatever filled the disk competes for that room, as does the node's own flush,
which is tried ten times a second. It would make the wait rarer, and would not end it.

## Cost
None.

## Test
`four_full_disks_are_replaced_though_they_have_no_room_to_overwrite`, in `crates/sim/tests/scenarios/disks.rs`, is expected to fail.
