# W133: a full disk was not emptied by a `DROP`

## How it showed
One node's disk was smaller than the others, or something else had filled it. After a large table was dropped, the other five gave
their room back. That one often did not, and its groups stayed on five copies.

## Cause
A node gives room back by a merge, which needs the drop's records in a layer, and so a flush of the whole journal. A disk that has no room for
that flush counts as full, and the writer then sends it no slices and asks it to fetch nothing. It recovered only if it happened to have a hole in each segment.

## Fix
While its disk counts as full, a node asks its peers for one segment after another, and takes their layers in place of its own if they are at
most half the size. That needs room only for what is left of one segment, and for a manifest. It is the same copy as repairs a damaged layer: checked block by
block, synced, and installed in one step, before any old file goes. So the node never holds less than it has acknowledged.
The room for a small file is no longer rounded up to the parity of a whole stripe.

## Cost
A full node asks a peer for an offer up to ten times a second.

**Still open:** a disk that has no room even for that. Every safe step writes before it removes, so such a disk could only free itself by giving up a
segment that it votes with. The writer already does that safely, by moving the segments, if the zone has another node. Doing it in place would have a
node discard acknowledged commits on its own judgment, in order to end a state in which commits go on. A file kept as ballast was considered and not built:
whatever filled the disk would take its room as soon as it was released.

## Test
`a_disk_that_has_no_room_to_flush_is_emptied_by_a_drop`, in `crates/sim/tests/scenarios/room.rs`, leaves 16 kB free. The test after it leaves none, and is expected to fail.
