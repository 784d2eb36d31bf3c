# W6300: an older copy of the archive is refused for good

Found by a model testing the rule for an archive's folder.

## How it showed
The folder was put back to a copy from before `rebuild-metadata`. No mount was ever late. Nothing was archived again, and `status` said to mount the folder.
`docs/backups.md` says that the backup goes on from where an older copy ends, and it did before the fix for [W5300](W5300-leftovers-from-before-an-upgrade-lift-the-veto.md), which lists this as a cost.
A copy from before an upgrade from 0.2.0 is refused too, as it was before that fix. Setting `archive` to a link to the folder makes the backup go on.

## Cause
`ArchiveProgress::standing` in `protocol/src/archiving/progress.rs` takes any folder that ends before `inherited` for a stray one. `Archive::resume` now refuses that even if it has a term.

## Fix
None yet.

## Test
`checks/known-bugs/W6300-an-older-copy-of-the-archive-is-refused-for-good.py`.
