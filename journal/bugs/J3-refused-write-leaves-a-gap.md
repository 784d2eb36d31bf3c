# J3: one refused write left a gap in the backup

A model testing storage nodes found it.

## How it showed
One node failed a flush while the archive was away for 25 s. The whole outage became a gap.

## Cause
The snapshots' limit for a full disk also moved the start of the archive's log.

## Fix
That start goes by `snapshot_log_mb` alone, and loads do not count against it on a full disk either. The archive gives
way only by R21's own rule, which now also sees disks that refuse for lack of room while they show free space.

## Test
`a_full_disk_gives_up_none_of_the_archives_log` in `crates/protocol/src/reads/retention.rs`.
