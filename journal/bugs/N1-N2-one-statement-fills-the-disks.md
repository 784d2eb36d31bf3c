# N1, N2: one statement could fill the disks, after which nothing committed

## How it showed
On nearly full disks, a `DELETE` of a quarter of a table's rows used up the reserve on all six nodes (N1). So did an `INSERT` of
200 MB into an empty database with 148 MB free (N2). Nothing committed again, and `DROP TABLE` hung.

## Cause
The writer knew only whether storage was short of room, as of half a second ago, and asked only while it buffered inserts and
updates. Nothing was asked at the commit, or before pages were logged ahead, and a large `DELETE` copies its leaves. On a
storage node, merges did not look at the room at all, and freed pages were merged away only if they made up a fixed share of a segment.

## Fix
Each acknowledgment says how many more bytes the node can take and still flush its journal and merge its largest segment. That is
its last look at the disk, which it renews after each flush, less all that it has journaled since, so a fast load cannot outrun it. The writer takes the fourth
best figure of each group, and the worst group.

Every commit, spill and step of new pages is held against that before it is ordered, together with the large ones that are not
yet durable (`engine/src/commit/room.rs`). Growth must leave a journal's worth, and deletions and small commits a quarter of one.
A commit that is little more than a drop is never refused, nor are erasures and the counters of sequences. What a refused commit has logged
ahead is [erased](D7-D8-free-pages-never-erased.md).

A merge claims the room for its input, and waits while others have it. One that does not fit even alone is tried alone, since it may
write little, and is stopped short of the room that a flush needs. Inputs that share their files stay on the disk, so a merge that
gives nothing back waits until there is room for those too. Freed pages count at their full size, and cause a merge once they may take half of what is spare, or a
sixty-fourth of the segment if that is more. Files are rid of dead layers once those take a quarter of what is spare.

## Cost
- Near the end of a disk, commits are refused that would have fitted. Rows count uncompressed, and as if all went to one disk. What was
  logged ahead counts again at the commit, since another commit may spoil it. So a large transaction needs twice its size.
- A large `DELETE` of scattered rows is refused on nearly full disks, and any `DELETE` once something has taken the last journal's worth.
  [W130](W130-deletions-did-not-lead-out-of-full-disks.md) narrows both.
- Segments are rewritten sooner after pages are freed, the more so as the disk fills.
- An acknowledgment is up to ten bytes longer.

Only four copies of each group are protected, so one or two disks that are smaller than the others still fill.

## Test
`crates/engine/tests/engine/room.rs` has the rules. `crates/sim/tests/scenarios/room.rs` runs a large commit, a large deletion,
and a drop with a failover on disks of 48 MB, and demands the room back.
