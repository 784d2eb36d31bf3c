# W4900: a reboot after a late mount keeps the volume closed

Found by a model testing the fixes for storage nodes and full disks.

## How it showed
The first start after `rebuild-metadata` came before the archive was mounted. After a clean stop and a reboot with the real archive mounted, the volume stayed closed, and `status` said to mount the folder. It came with the fix for W2509 and W3702.

## Cause
`record_progress` in `storage/src/archiver/timeline.rs` records a manifest of the bare mount point as reached. `Archive::find_end` then takes the real archive for absent.

## Fix
None yet.

## Test
`checks/known-bugs/W4900-a-reboot-after-a-late-mount-keeps-the-volume-closed.py`, which is expected to fail.
