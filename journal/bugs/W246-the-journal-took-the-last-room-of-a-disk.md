# W246: the journal took the room that a full disk needed to free itself

## How it showed
The test of [W133](W133-full-disk-not-emptied-by-a-drop.md) failed in 6 of 60 timings. It leaves a disk 16 kB, and after a `DROP` that disk stayed full. Nothing was lost.

## Cause
The journal's file grows during its first lap. In these timings it had not reached its full size, and took the last room: either a frame just fitted, or a
frame that was refused had been stored in part. The node then had no room for a peer's smaller layers and a manifest, and nothing shortens that file.
The simulated disk may store more of a refused write than it has room for, but a real one is filled to the last block by it, with the same result.

## Fix
Before its file grows, the journal looks at the free space, and refuses the frame unless 16 blocks would be left (`storage/src/journal/mod.rs`). That is handled
like any write that the disk refuses: the frame is not acknowledged, and is tried again.

## Cost
One `fstatvfs` for each write that lengthens the journal, so none after the first lap. A disk counts as full 64 kB sooner. Room that the file system keeps
for `root` is no longer used for this.

## Test
`the_journal_does_not_grow_into_the_last_blocks_of_the_disk`, in `crates/storage/tests/node/disks.rs`. The test of W133 is unchanged.

## What remains
Another program, or a flush that just fits, can still take the last room. That is the open part of W133.
