# Copies resume, and each layer comes from one source

**Decision.** A copy moves a peer's layers as plain bytes, on threads of its own. The source checks each chunk
against its [parity file](bad-blocks.md), so nothing is read back. A copy goes on after a silent source, an expired
pin or a restart of either node. A large one asks every peer for an offer, and takes the one with the fewest bytes
for its share of that source. P2 is unchanged: a learner votes only when it has everything.

A large copy with several sources has since been [replaced by a copy of pages](copying-by-pages.md). The rest still holds.

**Problem.** We found these by reading. All of a node's copies shared one thread, and each ended by reading its
file back without yielding: 20 s for 10 GB at 500 MB/s. Meanwhile the others' pins expired, after 10 s, and any
failure started a copy again from nothing. So did a source that was silent for 2.6 s. Commits wait for these copies
after a zone and a node are lost.

**Drawing on all sources.** The six copies of a group have different layers, so their bytes cannot be mixed.

| Option | Gives | Costs |
|---|---|---|
| Each source sends a range of pages, and the learner builds a layer of them | Three sources for one segment, and any can take over from a dead one | The sources must agree on an LSN that all have flushed and none has folded past, which under load need not exist. Every record is decoded and encoded again. Not built. |
| Each source sends some of the layers | Little: the bottom layer is half the segment or more | Layers overlap, so more bytes move. Not built. |
| **One source for each copy, chosen by its offer and its load** | A node's many copies use all the sources. A peer that has just merged, and would send everything for a small hole, is passed over. | One segment goes no faster than one source, and a source that dies takes a half-fetched layer with it. |

One segment goes to one disk over one link, so on like machines a second source has nothing to add. The first option
would pay where a source is much slower than the learner, or dies during the copy. We have not measured that.

**When to give a source up.** Whole layers are always kept. For a half-fetched one, a copy waits about as long as it
would take to fetch that much again, and at most 30 s. So it never loses much more than twice what the right guess would.

**Measured** on real files. A learner was killed about 220 MB into a copy of 400 MB. After its restart it wrote
202 MB, parity included, and its layers were sound. The source had 64 KiB of its largest file overwritten
beforehand, and mended those 16 blocks as it sent them.

`scripts/rebuild.py` times the first commit after a zone and a node are lost, and `dd` on the same disk in the same run.
All nodes share that disk, and speak over loopback. "Cached" has the source's files in the kernel's cache, as
if it had a disk of its own. These runs were on a machine with twice as much work as cores, so they are rough.

| Segment, MB | Source | Commits waited, s | `status` said, s | Copy, MB/s | `dd`, MB/s |
|---|---|---|---|---|---|
| 970 | Cached | 3.9; 4.3 | 9; 9 | 559; 489 | 1,034; 1,127 |
| 960 | Evicted | 4.0; 3.9 | 9; 10 | 536; 562 | 501; 347 |

`status` is too gloomy here because it goes by the rate of flushes and merges, which sync after every megabyte.

**What went wrong.** The first test of resuming found a large copy that had fetched nothing while three small ones
finished. Copies polled the budget, so one could lose every time, and each paid for a whole window before it asked
for anything. They now queue for it, and pay as chunks arrive.
A copy that resumed after a loss of power trusted a parity record whose checksums had reached the disk, though its
XOR had not. It now checks the one against the other. Another found nothing to resume, since neither its files'
names nor its records were synced before the end. For a large copy both now are.
