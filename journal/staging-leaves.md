# A large transaction merges its own leaves

**Decision.** Before it is ordered, a large transaction reads the leaves that it changes and prepares each
one: a short record, or new pages that hold the whole leaf with its rows merged in. Its commit only links
what was prepared (211e48d). This is shadow paging, for the leaves alone.

## The problem
Commits are applied in order, so everyone waits while the applier merges a large one.
[Grafts](large-transactions.md) had dealt with long runs of new keys, and nothing else. An outside test
inserted 200,000 rows of 1,500 bytes *between* existing keys, with a cache of 128 MB, and no other commit
was acknowledged for 336 s. The applier had pinned every leaf, which took the cache far over its bound, and
it spent 87% of its time turning the clock in search of room that could not exist.

## The options
| Option | For | Against |
|---|---|---|
| Only stop the useless sweeps | A few lines | The applier would still read and rewrite every leaf. With a cache large enough to need no sweeps, the same test stalled for 22 s. |
| Let small commits overtake the large one | No extra pages | Visibility order is log order (R12), and the small ones may have read its rows. |
| Publish the rows as a tree of their own, and merge that in the background | The commit takes constant time, and its size is bounded by disk | Every read on every node would have to consult that tree, and every small commit would have to delete from it. Not built. |
| **Prepare the leaves ahead, and link them at commit** | Readers and replicas need no change | It is wasted on a leaf that someone else changes first. The commit still takes time in proportion to the leaves. |

The sweeps are now bounded as well.

Copying every leaf would turn an update of one row in each of 120,000 leaves into a gigabyte of log. So a
leaf gets a record while the commit's records stay within 2 MB, and is copied only beyond that. Such a record
goes to a page that the writer no longer holds, which the cache could not handle. It now keeps those
records until they are durable and applies them on a miss. [Blind writes](blind-writes.md) use the same
mechanism.

## What went wrong
**A page that is logged ahead had the wrong LSN, and grafts had had that fault from the start.** Readers
take a leaf's LSN to cover the commits of its rows. A leaf that was built ahead kept the LSN of the earlier
batch, which was already durable. So a reply could show one of its rows before the commit was durable, which
breaks R2. With staging it would also have let a REPEATABLE READ transaction overwrite a row that had changed
since its snapshot. It was found by reading, while arguing why staging is right. The linking batch now stamps
each such page with an empty record.

**Both tests of that were wrong at first,** as a review showed. One passed with the stamp removed,
as it tried only one key.
The other failed on correct code whenever the commit became durable before the test could stall the volume.

## What is not solved
- A transaction's rows were still held in memory, and so bounded, until they came to [spill](spilling-transactions.md).
- Leaves that others change meanwhile, and those that gain or lose an external value, are merged by the
  applier as before. A commit that has many such rows now spills instead.
