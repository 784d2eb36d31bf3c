# O5 and O5b: a node worked by path, so a late mount had it delete its real disk

## How it showed
Storage nodes started a moment before their disks were mounted. Each formatted the folder under the mount point, and at
its first assignment deleted all the files of the real disk (O5). When a running node's folder was copied and a link was
put in its place, the node wrote its journal in one folder and its layers in the other, so neither was whole (O5b).

## Cause
`Folder` locked and synced a handle, but created, opened, renamed, listed and removed by path. And a node took the files
of any other disk in its folder for those of a condemned predecessor, with no proof.

## Fix
`Folder` reaches every file through the locked handle. A storage node or an embedded metadata store looks five times a
second whether its path still names that folder, and stops if not, since its next start would lack what it went on to
acknowledge. Another disk's files are removed only if the node's registration lists that disk as condemned, and three other
voters of each group in which it still has a seat have just answered. The systemd unit has `RequiresMountsFor`.

## Cost
A node whose folder is moved stops. Files of a disk that was never condemned, such as the few small ones of a format that
was interrupted, stay until an operator deletes them.

## Test
`a_folder_stays_the_one_that_was_locked_whatever_its_path_comes_to_name` in `crates/host/tests/real.rs`;
`the_files_of_a_disk_that_was_never_condemned_are_left_alone` and `a_condemned_disk_keeps_its_files_until_three_other_copies_answer`
in `crates/storage/tests/node/disks.rs`; and `a_node_stops_when_its_path_comes_to_name_another_folder` in the cluster tests.
