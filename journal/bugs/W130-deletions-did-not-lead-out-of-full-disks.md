# W130, W131: `DELETE` did not lead out of nearly full disks, and `TRUNCATE` could fill them

## How it showed
The fix of [N1](N1-N2-one-statement-fills-the-disks.md) let deletions use part of storage's reserve, and refused them after that. On
simulated disks that inserts had filled, half of a table's rows were deleted, a hundred scattered ones at a time. Every deletion
was refused from the seventh of sixteen passes on, for as long as the test waited. On the same disks, truncating a small table 1,500
times stopped all commits. With batches of 2 MB, one deletion of 100,000 scattered rows was refused outright.

## Cause
- A record that removes a row takes room, and gives the row's back only when it is folded. A page was folded only once it had 4 KB of records.
- With a small journal, one file held several whole segments. When one was merged again its old layer stayed on the disk, and moving
  the others out took more room than was left. The reserve for merges was then gone for good.
- The deepest segment was always merged first. If that merge did not fit, it kept out those that would have given room.
- Such a merge made the node report a full disk, though its journal had room. The writer then counted the node as absent.
- A large commit copied each leaf whose record overran a small share of a batch, even if the leaf only lost rows.

## Fix
While a node is short of room, a merge of a whole segment folds every page whose image is smaller than what it replaces. It makes such
a merge once a segment has its share of a quarter of a journal in upper layers, so deletions get their allowance back. A file takes further merges
only up to a quarter of a journal. While merges are being refused, the segment that was refused last goes last, and a merge that stops at its own bound
does not count as a full disk. When storage has no room for copies of a commit's leaves, those that only lose rows are changed in place, for up to
a quarter of a batch, which is six times as much as before.

## Cost
A node that is short of room rewrites its segments for every quarter of a journal of deletions. On a large disk that is slow, and
deletions get `53100` in the meantime. With `journal_mb` under 32, merges write more and smaller files.

Two limits stay open as W131. One batch publishes a commit, so removals that do not fit it must be copied ahead, and there is no room
for that. And if something else has taken the reserve, a deletion's records would use the last room that a `DROP` needs, with no merge able to fold them.
Three ways to narrow them were considered, and none was taken. A larger share for removals would gain less than a factor of two, out of the margin that keeps
a batch within a journal. A bitmap of removed slots would be shorter, but is a new log record, and old volumes would no longer open. And letting a deletion pass like a drop,
if it frees whole pages, would miss nearly every real one, whose index entries are scattered.

A node whose disk is quite full cannot write the records and the merge that would empty it ([W133](W133-full-disk-not-emptied-by-a-drop.md)). The writer prevents that on four
copies of each group only. Protecting all six would let one small disk stop every insert.

## Test
`crates/sim/tests/scenarios/room.rs` deletes in small batches until inserts work again, and truncates in a loop.
`crates/storage/tests/node/freed_pages.rs` has the rules for merges, and `crates/engine/tests/engine/room.rs` those for removals in place.
The open limits have tests there that are expected to fail.
