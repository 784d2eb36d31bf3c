# V4: an old disk passed its mark because it had more frames

## How it showed
A node was started by mistake on a recent copy of its folder, and acknowledged a commit there. The first folder was then put back.
The live writer found it sound, and went on counting it for that commit. After the loss of the writer, a zone and a node, the volume
opened without the commit.

## Cause
A mark was a count of journal frames, and did not say whose frames they were. The first folder had more of them than the copy.

## Fix
A mark now names its frame's *author*, the boot that wrote it. A boot writes no frame until a holder admits it, and stores its orders at that
moment. So the orders keep that boot's number, the position that it found and the author of the frame there, which says who wrote the
last frame. The frames themselves are unchanged. Each already names the generation of the orders that it rests on.

A disk passes if it has reached the mark's position, and its last frame was written by the mark's author, or by the boot that was first
counted on for the marked frame or a later one ([W111](W111-right-disk-condemned-after-an-old-copy.md)). Such a boot wrote only after a holder had held it against this mark or a newer one. Any other author wrote on a
different copy of the disk. The node applies the rule at start and the holder to each new boot (`Mark::is_reached`).

A boot's number is now also above that of the disk's last admitted boot, so old metadata cannot make one disk use a number twice.

## Cost
An acknowledgment grows by a number, and so does each mark. A disk or mark of an older build has author zero, and is judged by its
position until the disk has written a frame. An older build refuses the new orders.

## Test
`a_disk_with_more_frames_is_condemned_if_another_copy_of_it_has_acknowledged_since` in `crates/protocol/tests/rules/recovering.rs` has the
holder's check. `a_disk_with_more_frames_than_its_mark_is_condemned_if_the_mark_is_of_another_copy` in `crates/storage/tests/node/disks.rs`
has the node's.
