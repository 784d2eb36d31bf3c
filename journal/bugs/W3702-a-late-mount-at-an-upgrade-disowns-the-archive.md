# W3702: a late mount at an upgrade disowns the real archive

Found by a model testing the last mends of disks, backups and import.

## How it showed
The first start after an upgrade from 0.2.0 came before the archive's folder was mounted, which the changelog warns against. With the folder mounted and every node restarted, nothing was archived.
`status` said that the folder "lacks this volume's archive", and to mount it. It came with W2509's fix. 0.2.0 goes on archiving.

## Cause
That start begins timeline 1 in the bare mount point, and the metadata records it. The real archive is timeline 1 too, but 0.2.0 wrote it, so it has neither a term nor the note.
`Owner::timelines` in `archive/src/timeline.rs` therefore takes it for leftovers.

## Fix
The metadata records which manifest the volume went on from when it first published (`protocol/src/archiving/progress.rs`). A folder without a term is refused only if it ends before that one.
The note in the folder is gone. If 0.2.0's very last rounds went to a bare mount point, that folder ends later, and a node without the mount may still write to it. It does not lift the veto.

## Test
`an_archive_without_terms_is_continued_though_the_first_start_came_before_its_mount` in `crates/sim/tests/scenarios/archive_mounts.rs`.

## Since then
[One rule](W5300-leftovers-from-before-an-upgrade-lift-the-veto.md) has replaced these cases.
