# A batch's cost in a large fleet

**Decision.** A volume that is made on more than 24 nodes fills four of its groups at a time. The route and the pace of batches follow the nodes that they reach, and not
the fleet. Idle nodes get a fifth of the heartbeats, and seldom sync. **This makes a thousand nodes cost little more than two dozen while the pages being written lie in one stripe, which is up to 40 GB.
It does not at 4 TB,** and nor does any placement that keeps small disks even. Placing pages by heat was modelled and not built.

**Problem.** A page's group was its number modulo 400, so every busy batch cost every node a message and an fsync. [Better relays](relay-designs.md) gained little.

## The options
| | Placement | |
|---|---|---|
| **Narrow stripes** | Pages of like age share four groups. | The geometry already had stripes, for growth. A volume now begins with 100 of four groups, in place of one of 400. The engine knows nothing of it. |
| Chosen page numbers | The allocator takes only numbers of a few open groups, under the old mapping. | It places new pages the same way, and would do so in old volumes too. But a long value takes consecutive pages, the bitmaps lie in 25 groups, growth goes by the highest page, and an old volume's accounts would stay in all groups. Not built. |
| By heat | At a split, the full half moves to a cold group, and the growing end stays in a hot one. | It needs two allocators, and loads that know which leaves will grow. |
| By heat, seated | The same, with all hot groups on 24 nodes. | It also needs repair to leave those disks uneven. |

Below 40 GB all four put a batch on 24 nodes, whatever its keys. For 4 TB we aged Farepath's ledger page by page at a ten-thousandth of its size, and counted what a batch of 180 payments
reaches. That is `scripts/placement_model.py` in commit `d58c44ac`. *Random* adds one write to any page for each payment, which is the worst case of a random key.

| Model, at 4 TB | Rising keys: groups | Nodes of 300; of 1,000 | Random keys: groups | Nodes of 300; of 1,000 | More log a payment | Fullest disk of 1,000 |
|---|---|---|---|---|---|---|
| One wide stripe | 335 | 300; 979 | 358 | 300; 989 | | 30 GB |
| **Narrow stripes** | 114 | 294; 567 | 218 | 300; 833 | | 30 GB |
| By heat | 37 | 217; 221 | 169 | 298; 730 | 36 bytes, on about 190 | 30 GB |
| By heat, seated | 37 | 30; 30 | 168 | 290; 623 | 36 bytes | 90 GB |

A rider's newest leaf is up to 450 rides old, so under narrow stripes those leaves lie all over the last 1.5 TB. By heat they still take 360 GB, and six copies of that fit on 24 nodes
only if each has 90 GB for them, and as much again to merge in. Those 24 would also serve nearly all page reads. So heat reaches the goal only with rising keys and two dozen large machines.
On small ones it leaves a batch behind relays, for a fifth more log. It is the next step for a fleet that has both kinds of machine.

## In the simulator
There are 400 groups on one-core nodes, of which 1% take 50 to 100 ms to sync, one of them a busy one. A batch of 300 pages goes every 3 ms. The counts are all that the cluster did, over 400 batches.

| Storage nodes | Variant | Messages a batch | Fsyncs a batch | p99, ms |
|---|---|---|---|---|
| 24 | One wide stripe | 48.5 | 23.0 | 3.5 |
| 1,000 | One wide stripe | 2,116 | 990 | 5.9 |
| 1,000 | Narrow stripes, direct batches, fewer heartbeats | 76.4 | 35.2 | 3.3 |
| 1,000 | **And idle nodes that seldom sync** | 76.2 | 24.3 | 3.2 |

The 28 messages that remain are heartbeats, which still grow with the fleet: four a second for each node, since a node counts as away after one second. At twenty a second they would be about 140, by arithmetic.
With 2 ms round trips and 16 database nodes, commits resumed 1.0 s after the writer was killed, and 3 s after the writer, a zone and a busy node were lost together. That volume had next to nothing to copy.

`cargo bench -p ledgerline-protocol --bench shipping_cost`, in one run of a `quick` build on a busy machine, gave the leader 88 µs a batch at 24 nodes and 80 at 999, against 1,026 with a wide stripe.
Its worst 1% of ticks, which review the whole layout, took 1.1 and 2.5 ms. We left those, as they delay one commit in fifty by about a millisecond.

## On one machine
32 quiet cores and one disk, a release build, and `scripts/benchmark.py --riders 2000000 --storage-nodes N --lookups 5000 --cache-mb 2048 --seconds 10 --up='--journal-mb 64 --stripe-groups W' steady-pipelined`,
which offers 60,000 payments a second. Every run is listed.

| Nodes | Stripe | Payments' p99, ms | Look-ups' p99, ms | Storage's CPU a payment, µs | Bytes written a payment |
|---|---|---|---|---|---|
| 12 | **400** | 7.3; 6.9; 7.8 | 3.7; 3.8; 4.0 | 64; 62; 65 | 2,901; 2,901; 2,861 |
| 12 | 20 | 7.3 | 3.9 | 59 | 2,977 |
| 12 | 4 | 7.9; 7.5; 7.9 | 4.4; 4.0; 4.4 | 63; 61; 63 | 3,364; 3,851; 3,462 |
| 300 | 400 | Fell behind, at 48,948 a second | 11.0 | 263 | 3,586 |
| 300 | 4, and idle nodes sync at each heartbeat | 21.2; 18.8; 19.2 | 9.2; 5.1; 5.3 | 90; 78; 79 | 3,569; 3,540; 3,278 |
| 300 | **4, as it is** | 25.7; 11.1; 11.0 | 9.7; 5.3; 5.7 | 85; 76; 76 | 3,353; 3,414; 3,434 |

The last row is from a later build, on another machine of the kind, whose host withheld half a core in the first run and none otherwise. In the row above it, 276 idle nodes synced one disk at the same moment.

On an aged ledger (`--rides 600 --riders 40000 --cache-mb 30 --storage-nodes 12 steady`, one run of 15 s each), stripes of 4 and 400 gave a p99 of 7.8 and 15.5 ms, 78 and 76 µs, 2,554 and 2,060 bytes, and 0.75 disk reads a page in both.
Both loaded it in 11 s. So two busy segments on a node are enough for this load, although a segment has only one flush and one merge of each size at a time.

**Wrong guess:** that fewer slices would cut a small fleet's CPU. A node's cost is in the message and the fsync, and a few large segments are merged sooner than many small ones.
So a fleet of up to 24 nodes keeps its one wide stripe.

## What had relied on an even load
A second reader found these, and showed each in the simulator.

| With narrow stripes | Before the mend | Now |
|---|---|---|
| Disks smaller than a group | A disk of 8 GB was given groups of 10 GB, so the first stripe could never be filled. | Nodes register their room until the volume exists. A group is at most a sixteenth of the least, or more if twice the disk's share of groups fits. |
| The writer's own links to the busy nodes fail | They still answered through relays, so nothing was repaired, and each commit took 863 ms to be resent twice. | After a wait of 250 ms, batches take the relays for 10 s. |
| Load makes all 24 busy disks sync in 30 ms | They were drained as slow, against the median of an idle fleet. | The busy nodes' median counts too. |
| A zone is out, and an idle node answers 50 ms late | That made 300 ms of silence, which begins an urgent copy. | Silence counts from the last heartbeat that it was spared. |
| A node estimates its room | It took empty segments to share the log, and offered 36 MB where it could merge 19. | Only the segments of the largest one's stripe count. |

Shrinking groups without a bound would be a trap of its own: their size is fixed for good, and the metadata grows with their number. So below 256 MB a volume gets one wide stripe.

## What it costs
- **Repair of a small volume.** After a zone and a busy node, commits wait for a copy of a quarter of the volume, up to 10 GB, where it was a four-hundredth. At 4 TB it is 10 GB either way.
  A zone and an idle node now stop no commit.
- **Disks.** They fill by whole groups, 24 at a time, so those that join later, or take a restore, must hold one too. A small volume's page reads have those 24 disks.
- **Balance.** Counting segments is no longer enough: new nodes would take the first groups, and so all the data. Repair evens out the groups in use by themselves, and then the totals with the empty ones.
- **Suspicion.** A replica that the writer refuses believed any node that had not heard it for 200 ms. Idle nodes often have not, so a survey of the whole fleet now asks for 750 ms.
- **Old volumes** open as they are, keep their wide stripe, also through a restore, and gain nothing. Their rows must be copied to a new volume.
