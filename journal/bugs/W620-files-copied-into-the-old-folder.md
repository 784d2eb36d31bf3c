# W620: three disks whose files were copied into the old folders lost commits

## How it showed
Three disks of a group were put back by copying old files into their folders, as `rm -rf D/*; cp -a backup/. D/`, `tar` or `rsync --delete` do. After a power cut
they started with the two nodes that had been away, and the volume opened without an acknowledged commit. This was a part of [V9](V9-two-old-disks-lose-commits.md).

## Cause
[W470](W470-three-copied-folders-lost-commits.md) knows a copy by its folder's time of birth, and these folders were the old ones.

## Fix
The file `surroundings` also records the birth of the disk's journal: its fingerprint, found as a folder's is, and its inode's generation
([W621](W621-copy-with-the-same-inode-number.md)). If the generation has changed, or the fingerprint where there are no generations to compare
([W622](W622-garbled-birth-passed-for-a-copy.md)), the folder is a copy, with all that follows in W470.

The journal was chosen over `identity` for two reasons. `rsync` skips `identity`, which never differs from its backup. And a running node writes `identity` again
if it is removed, whereas a disk makes its journal only once. The record names the disk, so a new disk in the same folder is not taken for a copy.
A part that is not shown both times is no evidence, and its last value is kept. So an upgrade, or a container that hides the time of birth, adds no doubt.

## What remains
A snapshot of the device is not noticed, nor a backup from before this build first started in the folder, nor a file system that shows neither part.

Nor are files that are overwritten in place, as by `cp` onto the old files or `rsync --inplace`. They keep their inodes, and the tool can set their times of modification back. What is left
is the time of change, which a copy cannot forge. But `chown` and `chmod` move it too, and Kubernetes does that to every file at each start if `fsGroup` is set.
Every disk would then count as copied, and a power cut with one dead disk would wait for an operator. So that was not built.

## Cost
Such a restore now costs what W470 says. If the node's address has changed as well, it needs `origin` removed. The new field is stored unasked, and earlier builds refuse it.

## Test
`three_old_disks_whose_files_were_copied_into_the_old_folders_lose_no_commit` in `sim/tests/scenarios/doubt.rs` fails on the old code. The test after it shows
that power cuts, new addresses and a dead disk need no operator. `a_file_keeps_its_birth_until_a_copy_takes_its_name` in `host/src/real/disk.rs` uses a real file system.

## Since then
Files that are overwritten in place [are noticed](N102-unmounted-disk-counts-as-lost.md), at that cost.
