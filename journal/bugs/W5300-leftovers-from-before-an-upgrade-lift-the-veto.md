# W5300: leftovers from before an upgrade lift the veto

Found by a model testing the mends of the archive, damaged trees and room.

## How it showed
The last run of 0.2.0 lacked the archive's mount. The upgrade and all later runs had it. When the site was put back and started before its mount, the volume opened unasked with three of four archived rows. It stayed closed before progress was recorded (W2509, W3702, W4900).

## Cause
`ArchiveProgress::may_end_at` in `protocol/src/archiving/progress.rs` believes, for good, any folder that ends between `inherited` and `first`. Leftovers from just before the record end there too, and `Archive::find_end` no longer refuses a folder without a term.

## Fix
None yet. Empty the mount point on every storage machine.

## Test
`checks/known-bugs/W5300-leftovers-from-before-an-upgrade-lift-the-veto.py`, which is expected to fail.
