# K284: a cluster that was created before its share was mounted backed up to the bare mount point

Found in 0.3.0 by a model that tried the project's admitted limits on real processes. **It is only partly fixed.**

## How it showed
`status` was healthy and `backups --verify` passed, but the share stayed empty.

## Cause
To create a cluster [initializes](../archive-identity.md) whatever directory is at the archive's path. With six storage nodes the one that did so has every group, and does all the archiving alone, so nobody noticed that the others saw no archive.

## Fix
There are two things that can show a mount to be missing, and both are now used.
- A directory is not initialized while `/etc/fstab` lists a mount above it that is absent.
- Every storage node looks for the archive's identity once a minute, and `status` is degraded while one sees another directory than the nodes that archive.

## What is left
On a single machine whose `/etc/fstab` does not list the mount, a bare mount point is exactly what a directory on the local disk is, and the manual allows that as an archive.
The finder's script is that case, with a link for the mount, and it still fails. To pass it, we would have to refuse every archive on the data's file system, the quick start's among them.

## Tests
`only_a_mount_that_is_above_the_path_and_absent_is_missing` in `crates/host/src/real/mounts.rs`, and `a_node_that_does_not_see_the_archives_directory_is_named_though_others_back_up` in `crates/ledgerline/tests/cluster/empty_directories.rs`.
Neither was run on the old code, and no real mount or second machine was tried.

## A second look
A mount unit in `/etc/systemd/system` says as much as `/etc/fstab`, and now counts too. The unit test has it.

No fix is possible for the rest. Take one machine with the empty directory `/backups`. In one history its operator means to mount a share there, and has written that nowhere. In the other the directory is the archive, as the manual allows.
Every file, table and setting is the same in both, so whatever refuses the first refuses the second, and with it every cluster that follows the manual's first example of a backup.
