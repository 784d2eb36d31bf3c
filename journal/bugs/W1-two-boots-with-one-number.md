# W1: a boot on an old disk could take the number of a checked one

## How it showed
Only in the model of restarts. Old metadata is put back under a running storage node, so the store forgets that node's boot. A writer checks the boot. Before it has recorded
so, the machine restarts on an old disk. The writer's record then lands, and the next recovery takes the old disk for a checked one, for which three replies are enough.

## Cause
A boot's number was one above the highest that the metadata and the disk knew of. With both put back, that was the forgotten boot's number, and marks know a boot by nothing else.

## Fix
A machine whose local mark remembers the last boot counts on from that. Any other boot of a disk that has run before adds a random amount of up to 2²⁰.

## Cost
Boots' numbers are large, and rise in leaps. In the case above they still meet once in a million times. If the new number is the lower, the writer takes the node's replies for late
ones, until the node starts once more, which it [does by itself](W505-a-lower-boot-was-ignored-for-good.md).

## Test
`a_disk_that_is_taken_for_whole_is_so_under_old_metadata` in `protocol/tests/model/restarts.rs`, which now puts the metadata back at any step.
