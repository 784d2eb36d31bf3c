# W278: layer files that were removed under a running node went unnoticed until it restarted

## How it showed
The layer files of a running node were deleted, as by a job that cleans up old files, or by an operator who wants room. The node went on
serving and scrubbing them, and reported nothing. At its next start the disk was condemned. Done to every node, that loses the volume at the next restart.

## Cause
A node keeps its layer files open, and only the journal's name was ever looked up again.

## Fix
Every ten seconds or so the scrubber lists the folder. If a layer file in use is not there, it logs an error and moves the layers to a new file, from
the handle that it still has. It does not stop, as it does for the journal, because the handle may be the last copy.

## Cost
One listing of the folder every ten seconds. The rescue needs room for the file, and a node that stops before it is done is condemned as before.
The small files were not watched until [W282](W281-W283-rescue-of-removed-files.md).

## Test
`layer_files_that_are_removed_under_a_running_node_are_written_again`, in `crates/storage/tests/node/bad_blocks.rs`.
