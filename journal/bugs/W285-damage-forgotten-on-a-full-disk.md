# W285: damage that is found on a full disk is forgotten by a restart

## How it showed
On a simulated disk that took no writes, a node found damaged layers and was restarted. It then reported no damage, and so would have told a
condemned peer that its copy was sound. No bad block is served, since each is checked when it is read.

## Cause
Only the manifest records damage, and a manifest is replaced by a new file, which needs room.

## Fix
While the manifest cannot be replaced, the marks go to `ID-scrub-damage`, which is made at a start and overwritten in place (`format/damage_note.rs`). The next start adds them to the manifest's.
Release 0.2.0 ignores the file, and removes it with its disk.

A full disk that refuses overwrites too, as one that copies on write does, can store nothing anywhere. The same goes for one that has been full since before this release first started on it. There the scrubber finds the damage again.

## Cost
One more file, of eight journal blocks.

## Test
`a_node_that_restarts_on_a_full_disk_still_knows_of_its_damaged_layers` in `crates/storage/tests/node/bad_blocks.rs`.
