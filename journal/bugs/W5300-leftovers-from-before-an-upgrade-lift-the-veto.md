# W5300: leftovers from before an upgrade lift the veto

Found by a model testing the mends of the archive, damaged trees and room.

## How it showed
The last run of 0.2.0 lacked the archive's mount. The upgrade and all later runs had it. When the site was put back and started before its mount, the volume opened unasked with three of four archived rows. It stayed closed before progress was recorded (W2509, W3702, W4900).

## Cause
`ArchiveProgress::may_end_at` in `protocol/src/archiving/progress.rs` believes, for good, any folder that ends between `inherited` and `first`. Leftovers from just before the record end there too, and `Archive::find_end` no longer refuses a folder without a term.

## Fix
One rule, in `ArchiveProgress::standing`, for recovery and for writing: the archive is the first folder that the volume found an archive in, since its record began.
Until there is one, it is the empty folder that the volume began in. A folder that takes over from that begins the record anew, so the mount point never counts again.
Recovery believes a folder that has yet to take over only if it has a term.

| Considered | Why not |
|---|---|
| Believe a folder between `inherited` and `first` only if it has a term | Leftovers of this release have one. And writing cannot ask for a term, as the real archive of 0.2.0 has none. |
| Let any folder take over until a second writer has published | One writer may run for months after an upgrade. |
| Prefer the folder that was begun first | It is wrong if the very first start lacked the mount, and a copy need not keep the files' times. |

## Cost
Two histories that used to go on by themselves now need an operator, since each is this bug with the folders' names exchanged. [W5500](W5500-a-mount-cannot-be-told-from-its-mount-point.md) has them.

## Test
`no_leftovers_count_if_the_record_began_with_the_mount` and the others in `crates/archive/tests/archive/mount_points.rs`. They play every history of up to three writers before the record and three after it,
each with or without the mount, and with or without terms.
