# D7, D8: free pages were not erased, so an empty database could refuse every write

## How it showed
Disks were nearly full of large values. After `DELETE` and `DROP TABLE` they stayed full, and every `INSERT` gave `53100`
(D7). The same followed if the writer was lost just after a `DROP` (D8). Pages that were logged ahead of a commit which
then failed stayed on the disks too (part of N2).

## Cause
Storage drops a page's contents only when a record empties it. The writer logged such records only for the pages that a tree
had when it was dropped, and kept their list only in memory. A tree of over 8 GB was also struck off the list of doomed trees
by the first of the commits that freed it, so a failover then left its other pages in use for good.

## Fix
The map of free pages now knows which of them may have contents (`engine/src/tree/unerased.rs`), and a task erases those
a second after they appear, with no need for another write. Each bitmap's page has a second cell of marks, one for eight pages, and
the map's header says which regions have any. A page is marked by the batch that frees it or logs it ahead. When a round sends its
new pages in earlier batches, a batch of marks goes before them. So after any cut, every free page with contents is under a mark.
A large tree is freed from the bottom up, and each commit notes in the list how far it came.

**No page in use is erased.** Marks only say where to look. The applier erases a page after the round's last allocation, and only
if its bit is clear, which it asserts. Pages that the round frees, and those that a transaction has logged ahead, count as used
at that point. That is the very condition on which the page could have been allocated and overwritten.

**No snapshot loses a page.** An erasure is an ordinary record, later than the batch that freed the page. A snapshot that can still
reach the page is older than that batch. It reads the page at its own point, from the undo or from storage, which folds
nothing above the floor (R6).

**No page is freed twice.** The note changes in the batch that frees the pages up to it. A successor neither lists nor reads
those, and finds the rest from higher pages, which go later. The first commit takes the root out of the tree.

## Cost
Up to 512 bytes for each 256 MB of the volume, a few more bytes in a batch that frees a long value, and one more small batch
for a round with over 2 MB of new pages. A successor may erase up to seven empty pages for each that had contents. Earlier builds ignore the
marks, but never finish freeing a tree that this build has begun on. Pages that an earlier build left unerased have no marks, and
are found [in another way](W132-pages-of-earlier-builds-never-erased.md).

## Test
`crates/engine/tests/engine/erasing.rs` loses the writer at each step, and reads old snapshots and reused pages afterwards.
