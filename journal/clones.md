# Clones and named snapshots

## The problem
A staging copy was a whole restore: half an hour or more at 4 TB, and 6.6 TB of disk. A read-only restore opened in seconds, but took no writes. Nothing could keep a year's end without keeping all the log since.
The aim was a writable volume in 5 s at any size, with under 1% more disk, which can harm nothing of its parent's and outlives its retention.

## Where a clone's pages are joined to its parent's
| Option | Verdict |
|---|---|
| Hard links to the parent's layers | Not built. It needs a second process on each of the parent's disks, and storage truncates the files that it removes. |
| Storage nodes fetch a page from the parent when they first fold it | Not built. Reads, folds, filters and the archive's merges would each need the parent, six times over. |
| A wrapper around the log adds the page's image to its first record | Not built. A record of 10 bytes becomes 8 kB, so a batch that the engine had made to fit could be 800 times too large. |
| **The applier logs the image in an earlier batch** | Built. An image changes no cell, so it can go in any earlier batch, and a cut may keep it or not. |

The first sketch turned blind writes off in a clone. That would have been a rule for each kind of record, in code that changes often. The hook is instead at the one place that every record passes,
so blind writes, staged leaves and bitmaps need nothing. A page's LSN says whether it is inherited, so there is no map of pages to keep, and a failover loses nothing.
The costs are that a clone's shares are not applied while they are planned, and that a blind write to an inherited leaf holds all commits up for one read of the store.

Probes could not be left on, since storage calls every key absent from a leaf that it has never seen. A clone's port has only `read`, and the port's other calls default to that. So a new kind of probe is safe in a clone until someone makes it otherwise.

**Where the parent is named.** The metadata store can be rebuilt from the disks, and a clone that forgot its parent would take every inherited page for empty. So the name is a page.
Logging that page in the first batch would have left a moment without it. The restore's storage nodes write it as their only layer instead, so a clone is a restore with another source of pages, and recovery is unchanged.
Every node of every volume reads that page once.

The clone's own archive has the page too, which is how a restore finds the parent. One reader (`Ancestry`) serves restores, read-only nodes and clones. A restore leaves the page out, and so gives an independent volume.

## Keeping one batch
| Option | Verdict |
|---|---|
| A hold that never lapses | It keeps all later log. An earlier release's collector takes a snapshot for just that, which is safe. |
| Copying the layers to a folder of their own | Not built. It takes as long as a restore, and doubles the archive. |
| Sparing the layers, and no more | Not built. They would show as an old window and a gap, in `status`, in the alert and in `--verify`. |
| **Sparing them under a blank note** | Built. A noted layer is gone for all but snapshots, so no other rule changed. |

A restore's hold races with expiry, and at worst the restore fails. For a clone that would be a loss, long after the command had succeeded.
The collector already recorded its horizon before it deleted. It now lists the snapshots after that, and a snapshot's maker reads the horizon after its put.

## The figures
These are single runs of a `quick` build on a crowded 32-core machine, at a load average of 100 to 130, with six storage nodes and 400 groups in memory-backed folders.
The S3 rows are from `scripts/measure_region.py --clones`, with versitygw beside the clone and 70 ms from the parent.

| `clone`, until a commit would succeed | 1 million riders | 10 million |
|---|---|---|
| From a snapshot, in a directory | 1.75 s | 1.73 s |
| From a snapshot, in S3 | 2.4 s | 2.7 s |
| Of an idle parent's present, in S3 | 3.6 s | 3.7 s |
| Of a parent that takes 5,000 payments a second, in S3 | **5.8 s** | 4.8 s |
| The clone's disks; the parent's | 6.9 MB; 38 MB | 6.9 MB; 347 MB |

So the time and the disk do not follow the size, and 7 MB is under 1% of any parent over 700 MB. No larger parent was measured. At a load average of 220 the same command took up to 5 s from a snapshot, nearly all of it in starting nodes.

A new clone is slow while it is cold. Offered 5,000 payments a second for 5 s, that of the smaller ledger took them all, with a p99 of 3 s. That of the larger took 54 a second.
[W9772](bugs/W9772-a-cold-clone-is-slow.md) has where that time goes.

## What the tests found
`crates/sim/tests/regions/clones.rs` has nine stories of three sites, with faults on the nodes and the stores. Their table is larger than the cache, has scattered keys, and inserts an old key again in every commit.

| Found by | What |
|---|---|
| Reading | A large commit's images were not counted against storage's room, and one that storage cannot take stops all others. It now needs room for a page for each leaf. No test fills a clone's disks. |
| A trial with the parent's directory moved away | Its pages counted as damaged, so a commit that needed one would have stopped each database node in turn. An archive that cannot be opened is now waited for. |
| The archive's old tests | A restore had come to depend on listing the holds. |
| Planted bug 113 | The first test of the race with expiry never hit it, as the collector's window is shorter than the maker's three requests. It now pauses the collector, after a first collection has let the runs expire. |

Planted bugs 110 to 114 and 117 are of clones. The first seed catches each but 110, which takes the third, and 113, which a sweep of the collector's pauses catches.

## What stands in the way
- Most of a clone's time is the start of a cluster. An idle parent adds up to 4 s, as only its next manifest shows that no commit is on its way.
- Nothing copies a clone's pages in the background, so it needs its parent's archive until it is restored. Cold reads cost the store's latency for as long.
- Nothing tells a parent that its clone is gone, or a clone that its snapshot has been dropped.
- A damaged object that a commit needs stops the writer, as a damaged page of its own would.
