# W8450: an upgraded cluster waits for its own archive

Found by a model [trying the archive's identity](../testing/empty-directories-and-archive-identity.md).

## How it showed
A cluster with an archive in a directory was made by 0.2.0 or by 24123688, and killed. Its local marks were dropped, as by a reboot. `up` of the new build then never returned.
`status` advised mounting the directory, which was mounted, or `overrule-archive`, which gives commits up. It did not name `init-archive`.

## Cause
No earlier release wrote [an identity](../archive-identity.md), and only `init-archive` or `up --archive` made one. The advice for a waiting recovery does not carry the storage nodes' error.
The upgrade check ran `init-archive` first, and the pinned volumes are opened without their archives, so no test met it.

## Fix
| The cluster | Its directory is adopted |
|---|---|
| Has 24123688's record of a published manifest | By any storage node, if it has that manifest or a later one. Only the directory that was in use can |
| Is local | By the first `up` or `start`, if it holds the cluster's backups and is not behind a record. A file notes that this was done |
| Is any other of 0.2.0 | By `init-archive`, which the advice now names. Storage keeps the log meanwhile |

One more rule was argued for 0.2.0, and not built: adopt a directory whose newest manifest is the last writer's. A writer that starts before its mount writes to both directories, so leftovers would pass.

Adoption goes on where the earlier release left off, even if that was a bare mount point. The mount is then refused, and `status` says so. The same holds for leftovers under a local cluster of 0.2.0.

## Test
`the_directory_that_an_earlier_release_recorded_is_adopted_and_no_other_is` in `crates/archive/tests/archive/mount_points.rs`, and the last two tests of `crates/ledgerline/tests/cluster/empty_directories.rs`.
`checks/upgrade/from_release.py` again runs no new command.
