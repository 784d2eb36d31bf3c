# W7100: a manifest's garbled time of birth passes for a copy

Found by a model testing the fix for W3100.

## How it showed
After a power cut, each manifest had a wrong time of birth, and one disk was dead. Five sound folders passed for copies, and recovery waited for `vouch`. Nothing was lost.
[W622](W622-garbled-birth-passed-for-a-copy.md) says that Btrfs on older kernels can garble a file that was just synced. Here `debugfs` did it, on ext4. It was not seen on Btrfs itself.
It came with the fix for W3100.

## Cause
`Folder::is_overwritten` in `protocol/src/trust/name.rs` believes any time of birth but zero, even one from before the disk's identity was made.

## Fix
None yet.

## Test
`checks/known-bugs/W7100-a-manifests-garbled-birth-passes-for-a-copy.py`.
