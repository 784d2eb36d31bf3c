# W5301: leftovers from before an upgrade are archived to

Found by a model testing the mends of the archive, damaged trees and room.

## How it showed
The last run of 0.2.0 lacked the archive's mount. Two runs after the upgrade had it. The next lacked it, and archived to the mount point, which `status` called archived. After a reboot with the mount, the volume stayed closed. It came with the fix for W2509 and W3702.

## Cause
`Archive::resume` in `archive/src/timeline.rs` accepts a folder without a term if it ends no earlier than `inherited`, however far the real archive has come since. The recorded progress then passes the real archive.

## Fix
None yet. Empty the mount point on every storage machine.

## Test
`checks/known-bugs/W5301-leftovers-from-before-an-upgrade-are-archived-to.py`, which is expected to fail.
