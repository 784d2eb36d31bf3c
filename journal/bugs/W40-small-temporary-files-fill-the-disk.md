# W40: many small temporary files could fill the disk

## How it showed
By reading. After [U7](U7-one-sort-fills-the-disk.md) a large temporary file left a reserve, but a client may have any number of
cursors and sorts, each with a file of under 16 MB.

## Cause
A file looked at the disk only each time that it had grown by 16 MB, so a smaller one never did.

## Fix
Every write to a temporary file leaves an eighth of the reserve, which is 512 MB at most, or fails with `53100`.

## Cost
One more system call for each block that is spilled. There is still no quota for a client, so one can make others' spills fail.
A storage node that shares the disk may find itself short of room meanwhile, and writes are then refused.

## Test
`disk_reserve::tests::even_a_small_file_leaves_the_last_of_the_disk`. No test fills a disk.
