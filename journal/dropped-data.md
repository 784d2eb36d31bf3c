# Dropped data frees its disk, and a full disk can be relieved from SQL

**Decision.** After a dropped tree's pages are freed, the writer erases each with an ordinary record that
formats it. Storage drops all that precedes such a record once the floor has passed it, and rewrites a
segment when about a quarter of it has been freed. Each node keeps a reserve of free space. While some
group cannot commit without that reserve, statements that grow the volume fail with `53100`.

**Problem.** Dropping a table of 105 MB freed nothing in 60 s, and with full disks `DROP TABLE` hung.
There were four causes. Freeing a page changed only a bitmap, which storage does not read. A page was
folded only when it had 4 KiB of records, so even a record that emptied it would have left its image.
Merges were chosen by size, and such records have none. And giving room back takes room: the `DROP` must
be journaled, and a merge writes its output before it removes its inputs.

**How storage learns that a page is free.**

| Option | Why, or why not |
|---|---|
| Storage reads the bitmaps | A bitmap is in one group and its pages in all of them, and pages that are logged ahead count as free. |
| A new message that frees a range | It needs its own rules for snapshots, reuse, cuts, holes and copies. |
| **A record for each page** | It has all of those rules already. An old snapshot reads the page as it was, and a page that is used again simply has a later record. It costs two bytes of change for each 8 KiB. |

**When to erase.** In the commit that frees the pages, a table of 8 GB would be a million records in one batch.
Before that commit, a crash would leave a tree on the doomed list that can no longer be walked. So erasing
follows it, 512 pages to a commit, and skips any page that has been allocated since. A crash in between
leaves old contents on the disks until those pages are used again; the lowest free pages are used first.

**The reserve.** We considered a ballast file that a node deletes when its disk fills. The load that filled
the disk would use that up too, so something must refuse writes anyway. The reserve is the node's largest
segment, for the merge, and two journals. One or two short nodes refuse nothing, since their groups can
commit without them.

**Measured** on six nodes, each on a file system of 260 MB, with journals of 16 MB. Inserts were refused with
the nodes at 205 to 227 MB, and reads went on. `DROP TABLE` returned at once. Inserts worked again after 23 s,
and after 33 s every node was at 17 MB. Most of that time is the wait for the next flush.

**Limits.** The pages of a large value that `UPDATE` or `DELETE` frees are not erased; they are soon used again.
A node that has really filled up, while its groups went on without it, may have no room to merge, and must
be grown or emptied.
