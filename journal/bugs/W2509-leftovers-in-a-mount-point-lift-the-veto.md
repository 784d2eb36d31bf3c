# W2509: leftovers in a mount point lift the archive's veto

Found by a model testing backups and upgrades.

## How it showed
The cluster was upgraded by the changelog's steps, and `backups --verify` passed. Put back, it opened unasked with 3 of 4 archived rows.

## Cause
The metadata records only the timeline's number, which the stray objects have too. `Archive::find_end` (`archive/src/timeline.rs`) believes them, though they have no term. The changelog does not say to empty the mount point.

## Fix
Whenever a node begins to publish to a folder, it records that manifest in the metadata. Recovery does not believe a folder that ends before it.
Writing does not go by that record, so a folder that is put back from its own backup is still continued.

The first fix asked whether the folder had a term. That believed leftovers of this release, and [disowned a real archive](W3702-a-late-mount-at-an-upgrade-disowns-the-archive.md).

## Cost
One key in the metadata, which 0.2.0 ignores, and a write of it for each term or change of publisher. Recovery reads it, and makes one more listing.
After a reboot of most storage machines, a folder that was put back needs `overrule-archive`.

## Test
`what_was_archived_in_the_mount_point_does_not_lift_the_veto` in `crates/sim/tests/scenarios/archive_mounts.rs`.
`what_the_last_release_left_in_a_mount_point_is_not_the_archive` is in `crates/archive/tests/archive/stand_ins.rs`.

## Since then
[One rule](W5300-leftovers-from-before-an-upgrade-lift-the-veto.md) has replaced these cases.
