# W254: a folder could be taken for a copy of itself

## How it showed
A node was restarted on the same folder with `statx` refused, as some containers' filters do. It wrote another [fingerprint](O1-copy-erases-the-original.md) into `origin`.
At a new address it would have refused to start, though nothing had been copied.

## Cause
The fingerprint was the folder's time of birth if that was shown, and otherwise its inode's number. Whether it is shown depends on the kernel and the
container, and not on the folder. Some file systems also number their inodes anew at each mount.

## Fix
The type of the file system alone chooses: the inode's number on NFS, and the time of birth elsewhere. If that is not shown there is no fingerprint. NFS itself was not tried.

## Cost
On any other file system that shows no time of birth, a copy of the files is taken for a move, as a clone of the device is. [W471](W471-two-copies-passed-for-moves.md) has since narrowed that.

## Test
`a_folder_has_no_other_fingerprint_where_its_time_of_birth_is_not_shown` in `crates/host/src/real/disk.rs`.
