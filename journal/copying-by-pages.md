# One segment is copied from all its sources

**Not in the product.** This design is in commit 75bfca7, with the trial copies that measured it. It reserved no room
([D6](bugs/D6-copies-filled-the-disk.md), [W279](bugs/W279-whole-copy-thrown-away-for-its-manifest.md)), and missed its target in four runs of four. So a
layer still comes from [one source](copies.md). To try it again, reserve each copy's bytes in [the ledger](room-ledger.md).

**Decision, at the time.** A large copy asks each source for ranges of pages, all as of one LSN, and joins the pieces into one
layer (ae1314c). Small copies, repairs and copies with a single source still take [one source's bytes](copies.md).
P2 is unchanged.

**Problem.** A layer came from one source, and a segment is mostly one layer. So a slow source set the wait after
a zone and a node were lost, and a source that died took all that it had sent with it. One gigabyte had been
copied at 0.5 GB/s, which implied 23 s for a full segment against a target of 10 s.

**Wrong guess:** [we had rejected this design](copies.md), because the sources need an LSN that all have flushed and none
has folded past, and under load there may be none. That is true of their layers. But a source's tail holds everything
after its layers, so a snapshot of both reaches from its fold point to the durable point. Snapshots that are taken at
about the same time overlap, and the copy takes the latest LSN that the most of them have.

| Option | Gives | Costs |
|---|---|---|
| One source's bytes | The least processor time. It resumes for as long as the source has the layer. | One source's speed, and its death loses the layer. |
| A stack for each range of pages, each from one source | No merging at the source | Every read, merge and repair would have to know about ranges. Not built. |
| **Pieces that are merged at the source** | Any source can give any piece, and superseded images are not sent. | The source decodes its records. If every source loses its pin and folds on, the copy starts again. |

Pieces are written in order, so an equal share for a slow source would hold up the rest. Each piece goes to the source
that should deliver it soonest, going by its recent pace. The learner checks every block of a piece, and saves the
layer's index so far about 32 times. The first version saved only a place that it had noted one sync earlier, and a
test found it fetching half its bytes again after a restart. It now saves the last piece that is durable.

## A full segment
`scripts/rebuild.py --mb 9200` at 6bad947, on a quiet machine of 32 cores. The segment was 10.7 GB. All nodes share one
virtual disk and speak TLS over loopback. "Cached" has the sources' files in the kernel's cache, as if they had disks
of their own. `dd` made a durable copy of the largest file just before each loss. These are all four runs, in order.

| Sources | Commits waited, s | Each source gave, GB | Copy, MB/s | `dd`, MB/s | Against `dd` | `status` said, s |
|---|---|---|---|---|---|---|
| Cached | 22.3 | 3.0, 2.8, 4.7 | 533 | 559 | 95% | 24 |
| Evicted | 13.3 | 4.6, 2.5, 3.4 | 962 | 732 | 131% | 32 |
| Cached | 10.6 | 4.8, 2.4, 3.4 | 1,279 | 2,376 | 54% | 32 |
| Evicted | 11.7 | 3.7, 3.6, 3.2 | 1,129 | 1,471 | 77% | 33 |

**No run met 10 s, and two of the four met the other target of 80% of the disk.** About 2.2 s of each wait pass before the
first byte, nearly all of them the grace for a node that is only restarting. The disk's own rate varied fourfold. We take
the limit in the fast runs to be the one thread that hands the bytes to the kernel's cache: on another machine `dd` spent
0.64 to 0.73 s of system time on a gigabyte that way. That was not profiled. Direct writes into a file that is allocated
beforehand are the next thing to try. [Direct writes came later](trial-copies.md), and so did a better forecast.

## What `status` foretells
It used to go by the rate of flushes and merges, which sync after every megabyte. For a segment of 1.2 GB on a busy
machine it said 17 to 18 s, and commits waited 4.1 to 6.2. A node now writes a scratch file of 32 MB as it would a copy.
In the same test `status` then said 5, 7, 6 and 5 s, for waits of 5.4, 4.6, 4.1 and 4.3.

In the table above it was up to three times too gloomy. Each node had kept only its last probe, and the slowest node counts.
A node now keeps the best of six, and probes again while it is idle. That has not been run at full size.

## The drills
`scripts/storage_drills.py` shows each of storage's former cliffs on a real cluster's files. These are from one run at 0.9 GB
and one at 1.2 GB, on a busy machine.

| Drill | Outcome |
|---|---|
| A source is killed a third of the way through two copies | The five peers sent 794 MB in all, for 807 MB of layers. |
| The learner is killed a third of the way through | It took up all of its copies. The sources sent 1,299 MB for 1,193, and 1,484 for 1,401. |
| 64 KiB of a layer file are overwritten | 16 blocks were mended in place, and nothing was copied. |
| A node restarts 63 MB into a pass of the scrubber | It went on from there. |
| Flushes go on during a long merge of 16 s | The node made 4 short merges meanwhile, and had at most 22 layers a segment. |
| The tables are dropped | 4,929 MB of files fell to 1 MB in 25 s. |
