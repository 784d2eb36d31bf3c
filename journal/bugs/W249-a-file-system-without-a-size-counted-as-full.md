# W249: a file system that reports no size counted as full

## How it showed
It was found by reading the fix of [W246](W246-the-journal-took-the-last-room-of-a-disk.md). Some file systems, such as ramfs and those in user space that do not answer `statfs`, report no blocks at all.
A storage node on one always took itself to be short of room. Since that fix it would also have refused every frame that lengthens its journal, the first included.

## Cause
The free space was the count of available blocks, even where the total was zero too.

## Fix
Such a file system is taken to have plenty of room (`host/src/real/disk.rs`). It counts as full once it refuses a write.

## Cost
Nothing warns before such a file system is full, and the metric `disk_free_bytes` still shows its zero, which sets off the alert on a filling disk.

## Test
`a_file_system_that_reports_no_size_is_not_full`, in `crates/host/src/real/disk.rs`. By hand, a cluster on ramfs never let a client in before the fix, and takes writes with it.
