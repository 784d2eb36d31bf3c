# W2509: leftovers in a mount point lift the archive's veto

Found by a model testing backups and upgrades.

## How it showed
The cluster was upgraded by the changelog's steps, and `backups --verify` passed. Put back, it opened unasked with 3 of 4 archived rows.

## Cause
The metadata records only the timeline's number, which the stray objects have too. `Archive::find_end` (`archive/src/timeline.rs`) believes them, though they have no term. The changelog does not say to empty the mount point.

## Fix
A timeline is recorded only after it has a term. So a folder whose recorded timeline never had one lacks the archive, for recovery and for writing.
A note outside `terms` tells that from an archive which has lost its terms, and is still continued. Recording each term in the metadata was dropped:
a folder that is put back from its own backup would then have needed a new URL.

Leftovers that this release wrote, while the metadata had no record, have a term and are still believed. That takes a late mount at the first start after an upgrade or a rebuild.

## Cost
A folder gains one blank object, which 0.2.0 ignores, and recovery one listing.

## Test
`what_the_last_release_left_in_a_mount_point_is_not_the_archive` in `crates/archive/tests/archive/stand_ins.rs`.
`checks/known-bugs/W2509-leftovers-after-a-rebuild-lift-the-veto.py` shows what is left, and is expected to fail.
