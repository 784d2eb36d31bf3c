# W6300: an older copy of the archive is refused for good

Found by a model testing the rule for an archive's folder.

## How it showed
The folder was put back to a copy from before `rebuild-metadata`. No mount was ever late. Nothing was archived again, and `status` said to mount the folder.
`docs/backups.md` says that the backup goes on from where an older copy ends, and it did before the fix for [W5300](W5300-leftovers-from-before-an-upgrade-lift-the-veto.md), which lists this as a cost.
A copy from before an upgrade from 0.2.0 is refused too, as it was before that fix. Setting `archive` to a link to the folder makes the backup go on.

## Cause
`ArchiveProgress::standing` in `protocol/src/archiving/progress.rs` takes any folder that ends before `inherited` for a stray one. `Archive::resume` now refuses that even if it has a term.

## Fix
A folder that ends before the record began is continued if it has a term, as it was before. It still answers no recovery until then.
Leftovers with a term can end there too, and a copy from before an upgrade from 0.2.0 has none, so it is refused as it was before. [W5500](W5500-a-mount-cannot-be-told-from-its-mount-point.md) has both.

## Test
`a_copy_from_before_the_metadata_was_rebuilt_is_continued` in `crates/archive/tests/archive/mount_points.rs`.
