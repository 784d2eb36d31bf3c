# Repair, measured

**Problem.** Losing a zone and a node stops commits until some groups have a fourth copy, so that
copying must be fast. Rebuilding a zone moves far more, and commits should hardly notice.

**Decision.** Two speeds. A group that cannot commit gets a newcomer after 2 s and copies without
limit. All else runs under a budget that rises by 2 MB/s each 100 ms, and falls by a quarter whenever
the longest commit wait is half as long again as usual. A fixed budget was not built.

**Measured** with `scripts/faults.py` at 851750e: a release build on one quiet 32-core machine, 12
storage nodes *on one disk*, 400 groups, a volume of 4.4 to 6.6 GB, two replicas with 5,000 look-ups
a second, and 60,000 payments a second (the peak was 156,000). A and B are two such machines, with
faults lasting 12 s and 15 s. Every acknowledged payment was found after every run. Timelines are in
`docs/figures/`; those of A are rounded down to thousands and to milliseconds.

| Fault | Target | A | B |
|---|---|---|---|
| None | | p99 20.1 ms | 40.7 and 31.2 ms |
| Two disks at 100 ms | p99 within 1.25× | 15.7 ms | 15.9 ms |
| A zone dies | 1.5×; no stall over 100 ms | 8.6 ms; stall 13 ms | 6.5 ms; 10 ms |
| A zone goes silent | the same | 16.9 ms; stall 19 ms | 40.2 ms; 86 ms |
| A zone and a node | commits within 10 s | 4.0 s; no look-up refused | |
| Those and the writer | 15 s | 4.5 s; replicas refused meanwhile (R10) | |
| The zone returns empty | p99 within 2×; lag under 1 s | 9.8 GB in 74 s, 132 MB/s; p99 11.9 ms; lag 12 ms at most | |
| The same again | | 11.2 GB in 83 s, 134 MB/s; p99 22.5 ms; lag 14 ms | |
| An empty disk and two copies that are behind | waits | | waited; open 1.3 s after the rest were started |
| Every process killed and started again | comes back | | commits after 1.2 s |

Where commits were not meant to wait, no second had under 57,900 payments.

**The ratios are met, but prove little.** The healthy runs had the *worst* tails. We suspect the
shared disk, on which twelve nodes flush and merge and a dead zone is a third less work, but did not
show it. Against the best figure on the same machine, 8.6 ms with a zone dead, the two rebuilds are
1.4× and 2.6×, and the slow disks 1.8× (2.4× on B). The silent zone's 40.2 ms comes from its last
second, with a p99 of 94 ms, which we have not explained; the others were under 12 ms. Separate
disks would settle this. Killing processes also keeps the kernel's cache: only the simulator loses
unsynced writes.

## What was wrong
- **A disk that was slow once stayed slow.** A node timed only the fsyncs that commits caused. After
  the slow-disk run the load stopped, the average never fell, and two minutes later two healthy nodes
  were drained, for good. Now an idle node that was last slow times an empty frame twice a second.
- **The budget learnt the usual wait only while nothing was copied.** A writer that took over during
  a rebuild took it for zero, and would stay at the floor of 8 MB/s. Found by reading. It now learns
  at the floor too.

## At 4 TB
Arithmetic, not measurement. There are 400 segments of 10 GB in each copy.

*Rates.* In the zone-and-node run, 200 segments of about 12 MB went to three nodes in 2.0 s: 400 MB/s
each, from the kernel's cache and with no network. Take that as the most for urgent copying. Under
the budget each of four nodes took 33 MB/s.

| Fault | 12 nodes | 99 nodes | 999 nodes |
|---|---|---|---|
| A slow disk, a lost zone, a lost writer | as above: nothing is copied first | the same | the same |
| A zone and a node: **commits wait** | 2 TB to 3 nodes: 28 min | 24 segments, one to a node: 27 s | 2 or 3 segments: 27 s |
| A zone returns empty: 8 TB | 4 nodes: 17 h | 33 nodes: 2 h | 3 segments to a node at most: 15 min |

**So the 10 s target is missed at 4 TB, whatever the fleet.** A segment is copied whole from one
source to one target, and 10 GB takes 25 s at that rate, after the 2 s of grace. It is worse on a real
network: the rate above came from 24 copies at once, while one copy fetches 256 KiB for each round
trip, which at 1 ms is at most 260 MB/s, or 40 s. With 999 nodes, `--group-mb 1024` would make it 24
segments of 1 GB, and some 6 s. The real cure is a newcomer that acknowledges new slices before it
has the old ones. That changes R1 and R8, and has not been designed. (Since this was written, a copy
keeps up to 1 MiB asked for ahead. That has not been timed.)
