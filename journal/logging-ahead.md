# One way to log pages ahead of a commit

**Decision.** Every page that is logged before its commit goes through `Steps` in `engine/src/commit/ahead.rs`, which
holds all the guards. Four kinds of work still make such pages, since each is the best for some commits.
[Transactions that spill to disk](spilling-transactions.md) are on, and obey the same rules as those in memory.

## The problem
Prebuilt runs, [staged leaves](staging-leaves.md), [loads into new trees](large-loads.md) and shadow leaves each ordered
their own tasks. Shadow leaves were written on another line of work (`75bfca7`) than the guards against full disks, small
journals and bad records (`f064343c`). Merged as they were, they had none of those guards, and the older paths lacked two of theirs:

| Guard | Runs, staged leaves and long values | Shadow leaves | Now |
|---|---|---|---|
| Each step fits storage's room | Yes | A flag, after 1,024 pages | `Steps::order` |
| No page beyond the last group | No | Yes | `Steps::order` |
| One batch can publish the commit | Yes | A fixed 32 GB | `Steps::log`, and the link's own bytes |
| A record is checked before it is logged | Each in its own way | No | `Steps::log` tries every record on an empty page |
| Pages of a failed commit are erased | Yes | No | Any reservation is under marks |
| Steps give way to small commits | No | Yes | `Steps::take` |

The applier had three tasks for this, and two of them were called `Reserve`. It now has one that reserves pages and one that logs them.

## Could shadow leaves replace staging?
That would delete `tree/staging.rs` and `tree/prebuilt.rs`. We ran the same statements both ways, by setting the threshold
for spilling to its default and to 64 kB. The table had 500,000 rows of about 110 bytes, and the cache 256 MB. These are
single runs of a `quick` build, on 32 cores with a load of 75, with storage in memory. So the log's bytes are exact and the times are rough.

| Statement | Log with staging, MB | With shadow leaves, MB | Writer's CPU with staging, s | With shadow leaves, s |
|---|---|---|---|---|
| Load the table | 51.2 | 51.2 | 1.8 | 3.0 |
| Update one row in 50 | Under 0.05 | 51.2 | 0.14 | 0.79 |
| Update every row | 8.2 | 51.2 | 0.52 | 2.7 |
| Delete one row in ten | 0.2 | 46.1 | 0.27 | 0.94 |
| Insert 500,000 rows between the others | 99.1 | 99.1 | 2.1 | 4.5 |

Shadow leaves copy every leaf that they touch, and staging logs a short record where it can. Staging is also what lets a
scattered deletion commit on nearly full disks. But it needs the rows in memory, since the applier merges whichever leaves others
spoil. So neither loses: the threshold chooses, and the guards are shared.

The other line also sent a commit to disk whenever staging left the applier much to do. That is gone. Long values are now logged
ahead from memory, and spoiled leaves are staged again, which covers two of its causes without copying every leaf. We
overlooked a third, which is [below](#what-a-second-reading-found).

## Room for a deletion on disk
A commit in memory knows its cost before it is ordered. One on disk learns it leaf by leaf. Its rows' bytes are known, so
one that adds more than there is room for is refused before it logs a page. For one that only deletes:

| Option | Result |
|---|---|
| Count its copies as growth | No large deletion that keeps a row in some leaf could free a full volume. |
| Let them use all the room for deletions | Tried first. A deletion of every other row took that from 4,096 to 23 kB and then failed, which would refuse others' small commits too. |
| **Let them use it while as much is left as they have taken** | A deletion that cannot finish leaves about half. One of whole ranges copies almost nothing, and commits. |

## What else had assumed that writes are in memory
None of these showed as a conflict or a compiler's error. All but the last were found by reading each use of the list of writes.

- **An undone insert counts as a SERIALIZABLE read.** Only those in memory were counted, so one on disk could have let an
  anomaly commit. Up to 65,536 are read back, and beyond that their trees count whole.
- **Key updates** were matched with their locks by position in a list that a spill empties. `Update` locks now have a list of
  their own, which stops at the 200,000 that can be noted. The commit reads its files once more if they have any value.
- **A holder of a lock on disk** was not seen by the test for "merely locked", which lets `DO NOTHING` pass.
- **A load into a new tree** stopped going to its pages at the transaction's first spill, and `COPY` would never have buffered
  enough to move its table. Both would have gained a limit of 48 GB. Such a load's rows now stay in memory, and the files count as buffered.
- **The filter of written rows** is rebuilt after a rollback to a savepoint. Our first mend skipped that for any transaction
  with files, which is safe, but made `DO NOTHING` wait in one schedule. It now reads up to 1,024 records back.

A commit in memory that the gate holds back would find its staged leaves replaced, and leave them all to the applier,
uncounted. It now prepares them anew.

## What a second reading found
Someone who had written none of this read each guard of `f064343c` against the paths from disk, the probes and the filters.
No guard was missing, and no wrong answer was found. These three faults were, all by reading.

- **A commit outlived its own snapshot.** A pass lists 32 leaves as of one batch, and read each when it came to it. A load puts all its rows
  into one leaf, so the next was read gigabytes of log later. If others had changed that one, the commit failed with `72000` beyond
  `snapshot_log_mb`. The leaves are now read first. The volume in memory had no floor, so no test of the engine could have shown it.
- **A smaller transaction failed where a larger one passed.** A million scattered rows fit in memory, but staging stops at 4 GB of leaves and
  pinning at 2 GB more, and then the commit failed with `54000`. It now goes to disk if it has more leaves than can be staged. The bound follows
  `spill_bytes`, so that a test reaches it. Nobody has run it at 4 GB.
- **An old snapshot kept temporary files almost without bound.** The history counted only their indexes, and long values have none: a
  gigabyte of them counted for some 2 kB. A file now counts for a 64th of its size, and for 256 kB at least. Counting all of its bytes
  would have made every commit from disk fail every older `SERIALIZABLE` writer.

| Also run | Found |
|---|---|
| `mixed.rs`, about 100 seeds: small, staged and spilled commits in the same leaves, through failovers, against a model | Nothing |
| A cluster with `spill_bytes = 30000` and six kills of the writer: 826 commits with upserts, triggers, foreign keys, savepoints, timeouts and all three isolation levels. Then `verify`, and a restore | Nothing. The copy had the same rows |
| The server's suites, and 60 seeds of the simulator, with every transaction on disk | Nothing |

Wrong guesses: that a stale first key of an inner page would trip the check of new pages (it is skipped), and that storage would make a
filter from an erased page with no LSN, and deny old keys with it (an erased page keeps its LSN).

## A third reading
It covered those three mends, and found no loss or wrong answer. `make test-spilled` passed whole: 454 tests and 300 seeds. So did 331 commits on a cluster with
`spill_bytes = 20000`, with savepoints, a foreign key, a unique index, a commutative column, all isolation levels, 180 timeouts and a kill of the writer.

One cost showed. With 16 MB of cache and 64 for clients, deleting every fourth of 500,000 rows of 2.3 kB grew the writer by 301 to 386 MB, where `f064343c` took 216.
The statement took under 100. But it now spills at 4 MB, so its commit copies every leaf, which is 846 MB of log. That fills the 64 MB that are kept for replicas,
outside both budgets: the writer grew by 130 MB in the commit's first two seconds. That log is now bounded by the cache's size too, down to 16 MB. Three runs then grew by 249 to 269 MB.
We first suspected the undo records, but those are paid for from the cache. The copying itself remains.

## Locks on disk
They are filed by hash, so a scan that skips locked rows read and decoded a block of 16 kB for each row, and then entered
each lock in the table, uncharged. Blocks of hashes now have 1 kB, which costs 2 bytes a lock for their index, and one who will not
wait enters nothing. With that, refusing 300,000 rows took 6.7 µs of CPU a row with the large blocks and 3.7 with the small,
which is less of a gain than we expected. It is still one read for each row that is in fact locked. Filing locks by key would
make that one read for hundreds, but the table does not keep the keys, and a reservation knows only a hash.

## What it does at size
One writer with `cache_mb = 256` and `client_memory_mb = 4096`, so 4.35 GB are allowed. Single runs of a `quick` build, with storage in
memory and temporary files on disk. The machine's load was 100 to 200 on 32 cores, so only the memory and the CPU time mean much.

| One statement | Before | Resident at most, MB | Charged at most, MB | Writer's CPU, s | Elapsed, s |
|---|---|---|---|---|---|
| Insert 20 million rows, with one scattered index | Failed | 826 | 273 | 145 | 232 |
| Update 5 million of them | | 1,248 | 272 | 61 | 89 |
| Delete 36 million entries | Failed, at 7,200 MB | 991 | 291 | 180 | 279 |
| Delete 4 million payments | | 1,076 | 291 | 20 | 53 |

Resident memory includes the cache, and what the allocator has kept from the statements above. That deletion takes 5 µs a row, and a profile
shows no single cause: the lock table and the writing of files are the largest parts. Deletions take no runs of locks, which is the next thing to try.
