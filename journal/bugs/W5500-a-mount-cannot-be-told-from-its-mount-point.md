# W5500: without a record, a mount cannot be told from its mount point

Found by a model mending [W5300](W5300-leftovers-from-before-an-upgrade-lift-the-veto.md).

## How it showed
In generated histories. Each begins with an upgrade from 0.2.0 or with `rebuild-metadata`, so the metadata has no record of the archive.

| Before | The first start then | What follows | Remedy |
|---|---|---|---|
| Only the mount point was ever archived to | Has the mount, which is empty | A later start without the mount takes the leftovers for the archive. If they have a term, they can lift the veto. | Empty the mount point |
| The mount point has leftovers | Lacks the mount | The real archive is refused, and `status` says so. | Set `archive` to another path to the mounted folder, such as a link. It is then continued |
| 0.2.0 archived to the mount | Lacks the mount | After a reboot with the mount, and before anything is added to it, recovery waits. | `overrule-archive` |
| This release left leftovers, before the archive's last run | Has the mount | A later start without the mount archives to them, as to an old copy. | Empty the mount point |
| 0.2.0 archived to the mount, and a copy was made | Has the mount | The copy is refused if it is put back, and `status` says so. | Set `archive` to another path to it |

## Cause
A node sees only what a folder holds. With the two folders' names exchanged, the first row is [W3702](W3702-a-late-mount-at-an-upgrade-disowns-the-archive.md) or [W4900](W4900-a-reboot-after-a-late-mount-keeps-the-volume-closed.md),
where the same folder must be taken. The second and third are W5301 and W5300, where it must be refused. The fourth is W6300, and the fifth W2509.

## Fix
None. No rule over the folders' contents can mend a row without bringing its twin back. The machine's table of mounts could tell them apart, unless the archive is reached by a link or from a container. That was not built.

## Test
`no_leftovers_count_though_they_were_the_only_archive`, `no_leftovers_count_though_they_have_a_term_and_end_early` and `an_archive_that_is_mounted_late_takes_over_from_leftovers` in `crates/archive/tests/archive/mount_points.rs` are expected to fail.

## Closed
[The archive now has an identity](../archive-identity.md). The three expected failures are among the histories of `only_the_initialized_directory_counts_whatever_was_left_in_the_mount_point`.
