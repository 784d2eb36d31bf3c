# Repair, measured

**Decision.** Two speeds. A group that cannot commit gets a learner after 2 s and copies without
limit. All else runs under a budget that rises by 2 MB/s each 100 ms, and falls by a quarter whenever
the longest commit wait is half as long again as usual. A fixed budget was not built.

The speeds of copies below are from before [they were rebuilt](copies.md).

**Problem.** Losing a zone and a node stops commits until some groups have a fourth copy, so that
copying must be fast. Rebuilding a zone moves far more, and commits should hardly notice.

**Method.** Our first figures set one run against another, and the healthy runs came out worst. Against
the best run, slow disks seemed to cost 1.8 to 2.4 times. The likely reason is that tails drift: just after
the volume is filled, p99 is 34 to 99 ms for some ten seconds with no fault at all.
So `scripts/faults.py` now waits after filling, and alternates five healthy and five faulty windows of
5 s under one load, pooling the waits of each kind. A rebuild cannot be switched on and off, and is set
against a healthy window before the fault and another after it.

**Measured** on a release build, on quiet 32-core machines: 12 storage nodes *on one disk*, 400 groups,
4.1 to 7.2 GB, two replicas with 5,000 look-ups a second, and 60,000 payments a second. Every
acknowledged payment was found after every run. Timelines, from c43e9be, are in `docs/figures/`.

| Fault | Target | Commit | p99, ms, against healthy | Longest stall |
|---|---|---|---|---|
| Two disks at 100 ms | 1.25× | 0f9341e | 12.8, 12.4: **1.03×** | 27 ms |
| | | 6608e6c | 12.8, 11.1: **1.15×** | 13 ms |
| A zone dies | 1.5×; 100 ms | 0f9341e | 8.4, 11.6: **0.72×** | 10 ms |
| | | c43e9be | 7.7, 10.8: **0.72×** | 12 ms |
| A zone goes silent | the same | 0f9341e | 10.8, 10.6: **1.02×** | 11 ms |
| | | c43e9be | 10.8, 10.5: **1.02×** | 11 ms |

No second had under 59,300 payments. A dead zone is a third less work for the shared disk, which
flatters it. The zone's return costs more than its loss: p99 was 16 to 22 ms for the 2 to 6 s of catching
up. Without any fault, and without the wait after filling, the ratio came out at 0.35, because of that
first window. The same control at c43e9be, and its slow-disk ratio, were lost with the top of the output.

| The zone returns empty (2×) | Copied | p99 | Healthy before; after | Against the better | Lag at most |
|---|---|---|---|---|---|
| 0f9341e | 9.8 GB in 68 s, 143 MB/s | 11.2 | 6.9; 16.3 | 1.6× | 9 ms |
| 0f9341e | 11.1 GB in 87 s, 128 MB/s | 14.2 | 8.8; 18.2 | 1.6× | 29 ms |
| c43e9be | 10.3 GB in 75 s, 138 MB/s | 11.6 | 11.3; 14.8 | 1.0× | 14 ms |
| c43e9be | 12.4 GB in 56 s, 220 MB/s | 23.4 | 7.6; 21.9 | **3.1×** | 10 ms |
| 6608e6c, with the budget mended (below) | 8.5 GB in 83 s, 103 MB/s | 11.5 | 13.3; 12.7 | 0.9× | 20 ms |

Each ended with six copies of every group, at the full rate. The second had one stall of 147 ms, and
healthy windows have seconds with a p99 of 30 to 75 ms; neither is explained.

| Fault | Target | At c43e9be |
|---|---|---|
| A zone and a node | commits within 10 s | 4.0 s; no look-up refused |
| Those and the writer | 15 s | 4.9 s; replicas refused meanwhile (R10) |
| An empty disk and two copies that are behind | waits | waited; open 1.3 s after the rest were started |
| Every process killed and started again | comes back | commits after 1.3 s |

The first two times are from before the [wait for a silent database node](bugs/V2-old-metadata-opens-the-volume.md#the-ten-seconds), which adds about 11 s.

Killing processes keeps the kernel's cache. Real power cuts are in [the audit](../docs/guarantees.md).

## What was wrong
- **A disk that was slow once stayed slow.** A node timed only the fsyncs that commits caused. After
  the slow-disk run the load stopped, the average never fell, and two minutes later two healthy nodes
  were drained, for good. Now an idle node that was last slow times an empty frame twice a second.
- **The budget learnt the usual wait only while nothing was copied.** A writer that took over during
  a rebuild took it for zero, and would stay at the floor of 8 MB/s. Found by reading. It now learns
  at the floor too.
- **It could not unlearn.** The 3.1× rebuild ran 60% faster than the others, so we take its budget to
  have begun with too long a usual wait; that was not logged. Now the usual wait is never more than
  the recent mean. One rebuild has been timed since, which does not prove the cure.
- **The budget counted only bytes.** Each copy also costs a file and several fsyncs, and each change of
  members has most nodes store new orders at once, up to ten times a second. Now a copy pays for 512 KiB
  more, and learners are seated once a second unless commits wait. Tried together, alternately, on a
  160 MB volume at 30,000 a second on a shared machine: p99 10.2 and 10.4 ms before, 6.5 and 6.9 after,
  and the rebuild takes 11 s in place of 8.
- **A small journal could stop commits for good,** by filling with batches that waited for an earlier
  one. Refusing small journals would have ruled out large fleets on one machine, and a ring that can grow
  needs a new format. So the writer sends ahead only a quarter of the smallest journal. A single batch that
  does not fit, which cannot happen at the default size, ends the epoch after 10 s and is cut.

## One copy's speed
`faults.py --up="--groups 1" urgent-copy`: one segment of 600 MB over loopback, on a busy machine, twice
each. The figures overlap, and loopback has no round trip to hide. We kept the largest window since it
is as much as is written between two fsyncs; copies that run together share it.

| Asked for ahead | One step | 1 MiB | 8 MiB |
|---|---|---|---|
| MB/s | 419, 242 | 334, 291 | 421, 497 |

## At 4 TB
Arithmetic, not measurement. There are 400 segments of 10 GB in each copy.

*Rates.* In the zone-and-node run, 200 segments of about 12 MB went to three nodes in 2.0 s: 400 MB/s
each, from the kernel's cache and with no network, and much as for the one large segment. Under the
budget each of four nodes took 33 MB/s.

| Fault | 12 nodes | 99 nodes | 999 nodes |
|---|---|---|---|
| A slow disk, a lost zone, a lost writer | as above: nothing is copied first | the same | the same |
| A zone and a node: **commits wait** | 2 TB to 3 nodes: 28 min | 24 segments, one to a node: 27 s | 2 or 3 segments: 27 s |
| A zone returns empty: 8 TB | 4 nodes: 17 h | 33 nodes: 2 h | 3 segments to a node at most: 15 min |

**So the 10 s target is missed at 4 TB, whatever the fleet.** A segment is copied whole to one target,
and 10 GB takes 25 s at that rate, after the 2 s of grace. What could be done:

| Option | Gives | Why not |
|---|---|---|
| A learner acknowledges new slices before it has the old ones | Some 2 s on any fleet | It breaks **P2 itself**, not only R1 and R8: a commit needs "all earlier records" on 4 of 6 in its groups. It would be acknowledged on top of pages that have three copies. Sealing the group and starting a new one is the same under another name. |
| Hold back only transactions that touch a short group | Most commits go on, in a large fleet | A transaction's pages are known only once it is ordered, and batches already in flight block all later ones. A table's last leaf also passes through every group. |
| Read one segment from its three survivors at once | Little | The one target's disk is the limit. |
| Once a zone has been out for a while, copy a standby into each other zone | Some 2 s, if the node fails well after the zone | Within R8, since a standby has no vote. But it moves 8 TB, and does nothing when both fail together. Not built. |
| Smaller groups: `--group-mb 1024` | With 999 nodes, 24 segments of 1 GB: some 5 s | Works today, and has not been run at 4,000 groups. Each survivor in the zone must take at most 3 GB, which needs some 160 nodes. |
| Disks and links that carry 1.25 GB/s | 10 s from 99 nodes up | One thread writes a copy and then reads it back to check it; we have seen 0.5 GB/s. |

So we found no cheap cure within the promises, and no rule has changed. On twelve nodes there can be
none: 2 TB has to move. On a large fleet, use smaller groups.

## A returning zone asks one peer at a time

Copies of layers had a budget, but pulls of recent slices had none. A node that came back asked for all its groups at once, so each of
25 nodes dialled dozens of peers, in the very moment at which every commit needs all of those. Now a node has only one peer
working on pulls that no commit waits for. Urgent pulls are not limited.

In the simulator, with 75 one-core nodes and a handshake priced at 2 ms, the longest commit was 5 ms while a zone was out. Over six
timings of its return it was 11 to 50 ms with no limit, 11 to 14 with two peers at a time, and 10 to 12 with one. We took two at first,
and its scenario failed as soon as the relays' timing changed. The simulator puts no price on
bytes, so it shows only the handshakes' part. A budget in bytes was not built: one that fell below the rate of the log would keep a
node behind for good.

On the same simulated fleet, a zone that came back empty and was rebuilt raised the longest commit from about 6 ms to between 11 and 14, in three timings. Its segments
were tiny, so that too shows only what connecting costs.
