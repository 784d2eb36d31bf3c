# V3: one old disk voted, if its boot's number had not risen

## How it showed
A virtual machine was put back to a snapshot that included its memory. Or a node was started on an old disk while the metadata was an
old copy too, so that it drew a boot number which had been used before. With two other nodes behind, recovery lost 50 of 51 rows.
The marks were current, and there was no alarm.

## Cause
The holder compared a node's position with its mark only when the boot's number had risen. Otherwise it took the boot for checked.

## Fix
All that a node says in an epoch it says after the claim read the marks. So any report or acknowledgment from below that mark
now condemns the disk, in any boot. Under a live writer, an acknowledgment with a round that is new from that node was made after all
its earlier ones, and condemns the disk if its position is lower.

Two kinds of old disk still pass those checks. One is a machine that is put back by less than its mark's age while the writer is lost
as well. The other has written as many frames as it lost before any holder hears from it, since a position is only a count.

But a cut that such a disk has made too low needs a fourth copy, and that node has the commits. So acknowledgments now carry the durable
point that the node was told. If one of them, or a late report, names a point above the cut, recovery fences afresh and makes no cut below it.

What remains is a commit that the fourth copy holds without having been told that it is durable. It looks like one that was never acknowledged.

## Cost
`Ack` is positional and gains a field of a few bytes, which needs a new wire version.

## Test
`crates/protocol/tests/rules/resuming.rs` has one test for each of the three rules. Its last two tests show what remains, and are
expected to fail.
