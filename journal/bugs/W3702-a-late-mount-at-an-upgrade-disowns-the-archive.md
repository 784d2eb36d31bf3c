# W3702: a late mount at an upgrade disowns the real archive

Found by a model testing the last mends of disks, backups and import.

## How it showed
The first start after an upgrade from 0.2.0 came before the archive's folder was mounted, which the changelog warns against. With the folder mounted and every node restarted, nothing was archived.
`status` said that the folder "lacks this volume's archive", and to mount it. It came with W2509's fix. 0.2.0 goes on archiving.

## Cause
That start begins timeline 1 in the bare mount point, and the metadata records it. The real archive is timeline 1 too, but 0.2.0 wrote it, so it has neither a term nor the note.
`Owner::timelines` in `archive/src/timeline.rs` therefore takes it for leftovers.

## Fix
None yet, and none was tried. `status` offers a new URL as the way out.

## Test
`checks/known-bugs/W3702-a-late-mount-at-an-upgrade-disowns-the-archive.py`, which is expected to fail.
