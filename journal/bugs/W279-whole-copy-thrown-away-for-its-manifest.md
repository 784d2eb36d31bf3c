# W279: a whole copy was thrown away because its manifest did not fit

## How it showed
The test of [D6](D6-copies-filled-the-disk.md) failed for two of eighty seeds, as one segment was fetched twice. On a disk whose room grew slowly, a node fetched 171 kB to
install 48 kB.

## Cause
Copies claimed the disk's free space to the last byte. A copy counts only once a new manifest names it, and if that is refused, its file is removed.

## Fix
Copies leave 192 bytes free for each layer that the next manifest may name.

## Cost
A copy that would only just have fitted waits.

## Test
`a_copy_is_not_begun_without_room_for_the_manifest_that_would_name_it`, in `crates/storage/tests/node/copies.rs`. D6's test then passed for 240 seeds.
