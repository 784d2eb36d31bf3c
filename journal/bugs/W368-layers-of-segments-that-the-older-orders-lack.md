# W368: layers were erased though nobody had been asked about their groups

## How it showed
In the simulator. A disk had just been given its segments, and took fifty commits. The metadata and the other five disks were then put back to older copies,
and the newer of the disk's two `orders` files was damaged. The disk was given up. Recovery chose its node for a fourth copy, and its layers, with the only
copy of those commits, were erased for their room.

## Cause
The other copies are asked, group by group, whether they have a former disk's slices, and its orders say which group each segment is of. The older orders
lacked the new segments, so `storage/src/holdings.rs` left those out of the question, and still took the manifest as proof that it knew what the layers held.

## Fix
If the manifest is newer than the orders that can be read, and has layers of a segment that they lack, the disk is treated as if it had no manifest.
This only ever withholds a removal.

## Cost
If the lost orders were the ones that added a segment, and the writer has changed since the disk last ran, its files are set aside with their layers.
If it was over half full, its node's repair waits until an operator moves them, as with [a lost manifest](W365-last-copy-erased-for-room.md).
As when both `orders` files are damaged, the files that are set aside are the only sign that commits may have been lost.

## Test
`a_newcomer_without_its_newer_orders_keeps_its_layers_though_the_metadata_is_old`, in `crates/sim/tests/scenarios/disks.rs`.
