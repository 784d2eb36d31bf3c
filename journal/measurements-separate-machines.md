# A new ledger on 18 to 1,000 storage nodes: every run

**Decision.** The switch to relays stays at 24 nodes, and none of the [other ways to ship a batch](relay-designs.md) comes back.
Every fleet from 18 to 1,000 storage nodes carried 60,000 payments a second from pipelining clients. **The targets for the p99 are missed at every size**, as are
those for look-ups. A cold start of 1,000 storage nodes meets its 30 s. Separate statements with commutative balances are as fast as with no hot account.

**Problem.** The designs that followed [the stages of a commit](commit-stages.md) had been counted in the simulator and on one machine only, and a
cold start of 1,000 nodes had only been simulated. [The ledger of 100 GB](measurements-100-gb.md) has its own entry.

## Method
The machines were virtual, on hosts with other tenants. The writer and one replica had 8 cores each, and 14 more replicas had 2. Storage machines and the three
etcd members had one core. Two 4-core machines paid, and five looked up. Everything used TLS. Traffic goes through a tunnel with one thread on each machine,
and a round trip takes about 2 ms. Each line or pair of runs had a new cluster and a new ledger of two million riders, and 60,000 payments a second were offered.

*Pipelining* is 250 connections with up to 16 calls in flight, or 500 in the runs with faults and with more than 75 nodes. *Plain* is 2,500 connections with one
call each, or 2,000 where it says so. Lag was measured by a lightly loaded client of its own. Waits are in ms.

**The hosts decide much of every figure.** *Stolen* is how many of the writer's 8 cores its host withheld. Clients and replicas lost up to a third of theirs.
With pipelining clients at 18 machines, one build gave a p99 of 22 ms with 0.2 cores stolen and 39 ms with 1.0. So only differences that repeat mean anything.

Each paying machine compared its acknowledged payments with the ledger, and every comparison that finished agreed. So did `check.sql`, which ran in the runs marked ✓.
In the runs marked ½, we stopped the cluster before one of the two paying machines had finished its check. Their waits are those of the other, and half of their payments are unchecked.

## With look-ups
Runs of 12 to 15 s, on 18 or 75 storage machines.

| Machines; look-ups a second | Clients | Commit | Payments: p50; p99 | Look-ups: p50; p99 | Lag p99 | Stolen |
|---|---|---|---|---|---|---|
| **18; 300,000**. *Target* | | | *p99 20* | *p99 10* | | |
| | Pipelining | `e7db54b` | 12.3; 21.9 | 3.5; 1,032 | 305 | 0.17 |
| | | | 16.9; 39.4 | 2.9; 20.0 | 53 | 1.03 |
| | | | 14.0; 37.4 | 3.9; 24.6 | 43 | 0.53 |
| | | `5ac84f9` ½ | 13.5; 33.0 | 2.9; 23.9 | 43 | 0.51 |
| | Plain | `e7db54b` ✓ | 20.6; 52.5 | 3.4; 42.5 | 63 | 0.16 |
| | | `e7db54b` | 22.3; 48.6 | 3.0; 14.8 | 29 | 0.49 |
| | | | 23.2; 56.1 | 3.5; 18.2 | 38 | 0.23 |
| | 2,000 plain | `5ac84f9` | 16.3; 37.4 | 3.3; 26.1 | 51 | 0.27 |
| 18; 100,000 | Pipelining | `5ac84f9` | 11.7; 22.0 | 3.4; 1,499 | 43 | 0.22 |
| | 2,000 plain | | 18.9; 37.4 | 2.9; 39.2 | 34 | 0.46 |
| 18; none | Pipelining | `5ac84f9` | 12.7; 33.3 | | 22 | 0.43 |
| | 2,000 plain | | 28.0; 140 | | 23 | 1.15 |
| **75; 100,000**. *Target* | | | *p99 25* | *p99 10* | *20* | |
| | Pipelining | `e7db54b` | 21.4; 38.1 | 3.7; 83.5 | 22 | 0.51 |
| | | | 22.4; 37.1 | 2.7; 12.4 | 20 | 0.97 |
| | Plain | `e7db54b` ✓ | 27.1; 55.0 | 2.9; 22.9 | 20 | 0.45 |
| | | `e7db54b` | 23.3; 77.3 | 2.7; 31.9 | 26 | 0.14 |
| | | | 32.8; 89.1 | 2.5; 14.0 | 27 | 1.04 |
| 75; none, as their clients failed to start | Pipelining | `e7db54b` | 18.9; 31.1 | | | 0.27 |

The look-ups of the runs with a p99 of 83.5 and 31.9 ms are those of four machines, as the fifth's record was lost. In the two runs whose look-ups have a p99 of a second, one of the five machines that looked up fell behind. We did not find out whether it or its replicas were at fault.

The stages of the quietest runs above, as mean and p99. Execution took 0.03 ms or less, and a storage node's queue and fsync 0.7 ms or less together.

| Stage | 18, pipelining | 18, plain | 75, pipelining | 75, plain |
|---|---|---|---|---|
| Batching | 1.2; 4.1 | 1.4; 8.2 | 2.7; 8.2 | 3.1; 8.2 |
| Planning | 0.6; 3.1 | 0.8; 6.1 | 1.1; 4.1 | 1.5; 8.2 |
| Shipping | 0.6; 3.1 | 0.7; 4.1 | 1.0; 4.1 | 1.2; 6.1 |
| **Quorum** | **5.0; 12** | **8.8; 25** | **9.8; 25** | **10.8; 25** |
| Counting | 0.3; 3.1 | 0.5; 4.1 | 0.3; 3.1 | 0.4; 6.1 |
| Waking | 0.6; 3.1 | 1.3; 8.2 | 0.6; 3.1 | 1.3; 6.1 |

The bottleneck is still the network, and the writer's end of it. Plain clients add nothing to storage's work, yet at 18 machines they make the quorum 4 ms longer, as the
log's packets share the writer's one tunnel thread with theirs. The writer's own process used 2.5 to 3.3 cores: 42 to 47 µs for a pipelined payment, and 52 to 55 for a plain one.

**Wrong guess:** that waking an idle virtual core costs much of this. With a spinning process of the lowest priority on every core of every machine (`5ac84f9` ✓, 18 machines,
100,000 look-ups), the medians doubled, to 20.6 ms pipelining and 41.2 plain, and a look-up's tripled.

## The races
Three alternating runs of 8 s each, with no look-ups. Each cell gives p50/p99, and the stolen cores. The build was `bfa0357` with the switches of `16982b9`.

| Machines | Clients | Variant | First | Second | Third |
|---|---|---|---|---|---|
| 18 | Pipelining | **Direct** | 15/32 (0.0) | 29/59 (0.9) | 17/35 (0.4) |
| | | Relays | 32/63 (0.9) | 18/41 (0.1) | 18/40 (0.3) |
| | Plain ½ | **Direct** | 21/229 (0.8) | Fell behind (0.5) | 24/79 (0.1) |
| | | Relays | Fell behind (1.3) | 27/59 (0.2) | 70/167 (1.0) |
| 30 | Pipelining | Direct | 28/64 (0.6) | 22/47 (0.5) | 24/71 (0.3) |
| | | **Relays** | 30/58 (0.9) | 20/34 (0.2) | 24/53 (0.3) |
| | Plain ½ | Direct | Fell behind (0.8) | Fell behind (0.7) | Fell behind (0.3) |
| | | **Relays** | 38/137 (0.3) | 24/54 (0.1) | 23/60 (0.1) |
| 36, at `5cf970b`† | Pipelining | Direct | 18/43 (0.6) | 20/39 (0.7) | 21/43 (1.0) |
| | | **Relays** | 19/32 (0.6) | 17/26 (0.4) | 15/25 (0.3) |
| 75 | Pipelining ½ | Direct | 33/69 (0.5) | 40/74 (0.8) | 29/49 (0.7) |
| | | **Relays** | 21/38 (0.2) | 20/35 (0.1) | 25/47 (0.9) |
| | | Two relays a lane | 27/50 (1.3) | 22/35 (0.6) | 21/37 (0.8) |
| | | One frame for each lane | 26/57 (1.1) | 19/31 (0.3) | 25/38 (1.1) |
| | | Fixed sets of six | 18/31 (0.2) | 27/46 (1.0) | 17/31 (0.5) |
| | | Packed onto 24 nodes | 15/25 (0.1) | 22/48 (1.1) | 16/26 (0.1) |
| 975 nodes on 74, for 10 s | Pipelining | **Three relays a lane** | 71/172 (0.7) | 73/151 (0.6) | |
| | | One relay a lane | 81/157 (0.9) | Void: one paying machine did not start | |
| | | One frame for each lane | 67/198 (0.2) | 70/163 (0.2) | |

At 18 machines the host chose the winner. At 30, relays had the lower p99 in every pair, and with plain clients only they kept up, though the host also stole less from them. At 36 and 75 they had the lower p99 in every pair.
Of the other variants, packing is the one that is surely faster, by about 5 ms at the median, and it is a fleet of 24 with spares. Fixed sets may gain 2 or 3 ms, which
[an earlier race](commit-stages.md) did not show. One frame for each lane shortened shipping by about 0.3 ms. At 975 nodes no variant differs from another by more than its own runs do. A profile-guided build was not raced here.

An earlier race at 18 machines (`5ac84f9` ✓, 10 s) compared `--fan-out direct`, which also feeds each replica directly, with `relays`. The writer sent 205 MB/s against 90.

| Clients | Variant | First | Second | Third |
|---|---|---|---|---|
| Pipelining | Direct | 10/17 (0.0) | 21/44 (1.5) | 18/36 (1.0) |
| | Relays | 15/26 (0.2) | 16/29 (0.4) | 14/26 (0.1) |
| 2,000 plain | Direct | 24/99 (0.7) | 46/141 (1.0) | 94/340 (1.2) |
| | Relays | 17/47 (0.2) | 22/207 (0.7) | 17/34 (0.4) |

## A zone is cut off, returns, and is rebuilt
On 75 machines, with pipelining clients and 100,000 look-ups a second. The zone's 25 storage nodes were cut off for 22 s. Half a minute later they were killed, and came back
after 3 s with empty disks. The ledger was under 1 GB, so the rebuilding was short. The target is that every 5 s stay within 1.5 times the healthy p99.

| Commit; stolen | Each 5 s's p99: healthy | Cut off | Back | Killed and rebuilt | Afterwards | Rebuilt in |
|---|---|---|---|---|---|---|
| `e7db54b`; 1.09 | 42 36 44 51 40 60 | **75 74** 41 52 **85** | 45 36 32 40 38 50 | **100 153** | 46 47 46 44 57 | 6 s |
| `5cf970b`†; 1.13 | 62 59 73 70 53 45 54 | **109 118 1,532 344** 68 | 47 67 30 24 31 | 82 37 | 30 27 27 27 34 | 5 s |

Against the median healthy figure, the figures in bold miss the target. The first run's longest stall was 160 ms. In the second, a storage machine of another zone was
lost for good while the zone was cut off, which we had not planned. Commits stopped for 1.3 s, until its 30 segments had been rebuilt. That run also had only 14 replicas and 40,000
look-ups a second on record, as another machine had been lost. † marks `5cf970b` with the change of `eaab9f5c`, which a new ledger does not reach.

## 300 and 1,000 storage nodes
They ran on the 75 one-core machines, or 74 in the runs marked †, with journals and caches of 16 MB, pipelining clients and no look-ups. In the cold starts, all 1,000 storage nodes and
16 database nodes were started in the same second, and the volume did not exist yet. The writer was killed with SIGKILL.

| Nodes | Commit | First writer | Payments before the fault: p50; p99 | Fault | Longest stall | Back at the full rate after |
|---|---|---|---|---|---|---|
| *Target* | | *30 s* | *p99 100 at 13 to a core* | | *1.5 s* | |
| 1,000 | `e7db54b` | 16.5 s | 80; 174 | The writer is killed | 1.47 s | 5 s |
| 1,000 | `e7db54b` | 19.4 s | 79; 183 | All 1,016 nodes are killed, and started 2 s later | 16.3 s | 18 s |
| 1,000 | `5cf970b`† | 17.9 s | 80; 190 | The writer is killed | 1.77 s | 7 s |
| 1,000 | `5cf970b`† | 14.7 s | 79; 354 | The writer is killed | 1.58 s | 6 s |
| 300 | `e7db54b` | | 33; 56 | The writer is killed | 1.21 s | 2 s |
| 300 | `5cf970b`† | | 35; 65 | The writer is killed | 1.23 s | 2 s |

In all four cold starts a replica of last resort made the volume, and handed over to a large machine 5 s later. Most of the time went in waiting for the nodes to register with the one-core etcd members, which for seconds did not answer.

At 1,000 nodes the first commit after a failover comes in time or nearly so, but **the next three or four seconds carry 15,000 payments each at most**. In each of the three runs the new writer read
6,000 to 11,000 pages, at a mean of 58 to 101 ms each, and its log shows dozens of nodes as not answering and then well again. At 300 nodes as many reads took 24 ms each and did no harm.
We suspect that this burst of reads overloads the busiest machines, whose one core is already nine tenths used or stolen, and have not shown it. It is not mended.

## Payments as separate statements
Flat out for 8 s, on 18 storage machines, with `b8a4645` and one change to summaries that a new ledger does not reach. Each cell gives payments a second, and the stolen cores.

| Clients | Plain balances | No hot account | Commutative balances |
|---|---|---|---|
| 64 | **1,891** (0.7) | | |
| 128 | 936 (2.1); 691 (2.9) | | |
| 256 | 1,725 (0.6) | 8,634 (0.2) | 4,662 (1.9) |
| 1,024 | 1,125 (2.4); 1,190 (2.0) | 10,354 (1.6); 9,890 (1.0); **10,384** (1.1) | 10,216 (1.4); 9,346 (1.5); 9,936 (1.3) |
| 2,048 | | 9,856 (1.7) | **11,205** (0.6) ✓ |

At 1,024 clients, commutative balances made 94 to 99% of the rate with no hot account, and eight or nine times that of plain balances. Both stop at about 70,000 statements a second with half
of the writer's cores idle, which points to the tunnel again. The first commit's figures on a quieter host were 2,584 with plain balances and 11,992 with no hot account. That commit was not run
beside these, so they show neither a loss nor a gain against it.
