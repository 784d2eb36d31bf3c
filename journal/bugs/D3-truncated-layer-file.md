# D3: a layer file that had been cut short was never noticed

## How it showed
A stopped node's layer files were cut to no length, as a file system's repair may leave them. After three passes of
the scrubber none of its segments could be read, it had reported no bad layer, and `status` said healthy.

## Cause
A file's length was taken from the disk, and the scrubber checked only that many stripes. Nothing held the length
against the manifest.

## Fix
A start marks each layer that ends beyond its file as damaged, and the node asks its peers for it at once.

## Test
`layer_files_that_have_been_cut_short_are_repaired_by_a_peer`, in `crates/storage/tests/node/bad_blocks.rs`.
