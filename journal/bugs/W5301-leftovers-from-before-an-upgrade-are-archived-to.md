# W5301: leftovers from before an upgrade are archived to

Found by a model testing the mends of the archive, damaged trees and room.

## How it showed
The last run of 0.2.0 lacked the archive's mount. Two runs after the upgrade had it. The next lacked it, and archived to the mount point, which `status` called archived. After a reboot with the mount, the volume stayed closed. It came with the fix for W2509 and W3702.

## Cause
`Archive::resume` in `archive/src/timeline.rs` accepts a folder without a term if it ends no earlier than `inherited`, however far the real archive has come since. The recorded progress then passes the real archive.

## Fix
Writing goes by [the same rule as recovery](W5300-leftovers-from-before-an-upgrade-lift-the-veto.md). That also refuses leftovers with a term, which were always written to, unless they end before the record began.
A node that fails to record its first manifest tries that one again, since only it shows whether the folder was empty.

## Test
`no_leftovers_count_if_the_record_began_with_the_mount` in `crates/archive/tests/archive/mount_points.rs`.
