# Trial copies for the forecast, and direct writes for real ones

**Not in the product.** Trial copies reserved no room on the disk, and went with [copying by pages](copying-by-pages.md). The code is in commit 75bfca7.

**Decision.** `status` foretells the wait after a zone and a node from trial copies between the nodes (6f1020c). A large copy writes around the kernel's cache,
up to 8 MB at a time (53763c4), into a file that is not allocated beforehand.

## The forecast
**Problem.** On [separate machines](measurements-100-gb.md) it said 6 s for a wait of 14.9. It went by a probe of the disk, and the links or the processors were the limit.

A node now fetches up to 64 MB of its largest segment from three peers, for at most a quarter of a second, checks the pieces and writes them to a scratch file. It does that hourly,
and sooner when it is idle. It reports 60% of the best of six trials. That share is a judgement: after a real loss every heir copies at once, and is a source for a third of the others' bytes. Once a node
has made real urgent copies, it goes by those.

| Option | Why not |
|---|---|
| Learn only from real copies | The first loss is the one that an operator needs to foresee, and copies that no commit waits for are held to a budget. |
| Time the link with empty messages | It leaves out the sources' work, which was over half of a copy's processor time. |

These are from `scripts/rebuild.py` on one very busy machine. In each run a node that had made no real copy was among the heirs.

| Segment; limit | Commits waited, s | `status` said, s |
|---|---|---|
| 0.75 GB; loopback held to 1.2 Gbit/s | 7.4, 7.4, 7.3 | 12, 12, 12 |
| 1.1 GB; none | 3.8, 3.9, 3.6, 3.4 | 10, 8, 8, 7 |

**So it errs on the long side, by 1.6 to 2.6 times when a single segment is copied.** Its first version said 16 and 17 s in two runs, for waits under 5. It has not been tried on separate machines, nor with many segments at once.

## Direct writes
**Problem.** [Two of four copies](copying-by-pages.md) of a full segment missed 80% of the disk's rate. A loop that only wrote 512 KB at a time into the kernel's cache took 0.19 to 1.4 ms for each write,
from one run to the next. So one thread can fill the cache at 0.4 to 2.8 GB/s, whatever the disk can do.

The segment was 1.1 GB, and the machine very busy. `dd`'s own rate ranged from 391 to 1,580 MB/s, so the shares say little. The variants ran one after another.

| Variant | Copy, MB/s | Against `dd` |
|---|---|---|
| Through the cache, 512 KB at a time | 439, 521, 534, 430 | 45%, 68%, 34%, 69% |
| Direct, 4 MB at a time | 488; 534, 566, 567, 557 | 49%; 43%, 44%, 36%, 63% |
| **Direct, 8 MB at a time, and sources search their index pages (803c3d7)** | 710, 662, 843, 935 | 77%, 169%, 92%, 218% |

With direct writes the writing thread takes about 0.12 s of processor for a gigabyte. The thread that joins the pieces takes 0.45 s, half of it on checksums, and so by arithmetic is the next limit, at 2.2 GB/s.
**A full segment has not been copied again.** Allocating the file beforehand would let several writes overlap, and was not built. Copies that run together share the 8 MB, to bound their memory.
