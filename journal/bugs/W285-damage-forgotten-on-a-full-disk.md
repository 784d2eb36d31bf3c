# W285: damage that is found on a full disk is forgotten by a restart (open)

## How it showed
On a simulated disk that took no writes, a node found damaged layers and was restarted. It then reported no damage, and so would have told a
condemned peer that its copy was sound. No bad block is served, since each is checked when it is read.

## Cause
Only the manifest records damage, and a manifest is replaced by a new file, which needs room.

## Fix
None yet, and none was tried. The node writes the manifest as soon as there is room, and after a restart the scrubber finds the damage again within about a day.
A cure would keep the marks in a file that is overwritten in place, as the orders are, which is a change of format.

## Cost
None.

## Test
`a_node_that_restarts_on_a_full_disk_still_knows_of_its_damaged_layers`, in `crates/storage/tests/node/bad_blocks.rs`, is expected to fail.
