# W4900: a reboot after a late mount keeps the volume closed

Found by a model testing the fixes for storage nodes and full disks.

## How it showed
The first start after `rebuild-metadata` came before the archive was mounted. After a clean stop and a reboot with the real archive mounted, the volume stayed closed, and `status` said to mount the folder. It came with the fix for W2509 and W3702.

## Cause
`record_progress` in `storage/src/archiver/timeline.rs` records a manifest of the bare mount point as reached. `Archive::find_end` then takes the real archive for absent.

## Fix
A folder is also believed if it ends before the record began, and after what the volume then went on from. Commits that only the bare mount point has do not count for the veto until the real archive has caught up.

## Test
`the_archive_answers_for_a_site_whose_record_began_in_the_mount_point` in `crates/sim/tests/scenarios/archive_mounts.rs`.

## Since then
[One rule](W5300-leftovers-from-before-an-upgrade-lift-the-veto.md) has replaced these cases.
