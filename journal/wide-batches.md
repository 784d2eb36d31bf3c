# Batches that reach every group

**Decision.** Every storage node is reached through one relay, and never two. The pace of relayed batches forgets a stall within four batches. A healthy fleet's layout is
planned once a second, and not ten times. Placing groups on fixed sets of nodes shortens the tail too, and was not kept, since it slows urgent repair.

**In the simulator, a commit to 474 nodes waits 11.8 ms at the median and 17.1 at the p99, where it waited 16.2 and 21.8.** On 18 nodes it waits 5.1 and 6.8. With a client's round trip and the
writer's other stages added to both, the ratio would be about two. None of this was timed on separate machines.

## The problem
[On 474 machines](where-the-time-goes.md) the p50 was 67 ms and the p99 212, while storage was 86% idle. Even the first machine answered after 17.7 ms.
The least for one relay on each way is two round trips and an fsync, or 4.7 ms. With two relays it is 6.7.

## In the simulator
`crates/sim/tests/scenarios/wide.rs` runs the real leader, relays and storage nodes. A round trip takes 2.15 ms and an fsync 0.7. A message costs each end 50 µs of its one core, and bytes are free.
Hosts take a core away for 1 to 8 ms at a time: 2% of the time on most machines and 12% on one in ten, as was measured. *Much theft* is three times that. Commits arrive evenly, and batches close at the volume's pace.
Waits run from a commit's arrival until it is durable. Each cell is one run of 2 to 4 simulated seconds. The switches are in a63b0685.

## On one quiet machine
Release builds took turns on 32 EPYC cores, with TLS, for one run of 8 or 10 s each. Both also had the first changes to the groups' turn. Every acknowledged payment was found.

    TMPDIR=/dev/shm scripts/benchmark.py --riders 200000 --storage-nodes 474 --replicas 0 --seconds 10 --stages \
        --up "--stripe-groups 400 --journal-mb 16 --storage-cache-mb 8" open-pipelined@60000
    scripts/benchmark.py --riders 200000 --storage-nodes 18 --round-trip-ms 2 --seconds 8 --stages open-pipelined@60000 open-pipelined@150000

| ms: before; after | 474 nodes, no delay, disks in memory, 60,000 a second | 18 nodes, round trip 2 ms, 60,000 | The same at 150,000 |
|---|---|---|---|
| The clients' p50 | 17.8; **11.6** | 8.0; 7.8 | 9.3; 8.8 |
| Their p99 | 33.0; **26.2** | 27.3; 10.0 | 21.6; 13.1 |
| Batching | 2.6; 2.7 | 1.3; 1.1 | 1.2; 1.1 |
| Planning | 1.6; 0.9 | 0.6; 0.6 | 0.8; 0.8 |
| Shipping | 4.0; 2.5 | 0.7; 0.6 | 1.0; 0.9 |
| The quorum | 3.1; 2.7 | 4.3; 3.9 | 4.7; 4.2 |
| Counting | 3.9; 1.4 | 0.3; 0.3 | 0.5; 0.4 |

The 474 nodes kept 23 to 25 cores busy, so the leader waited for one too. **The p99s on 18 nodes are probably not our gain:** in the first build's run the storage nodes' queue had a p99 of 8 ms,
against 1 in the second's, and no storage code differs. That the reviews are shorter can explain about a millisecond.

## Relays
| p50; p99, ms | 474 nodes | With much theft | With messages of 100 µs | 999 nodes |
|---|---|---|---|---|
| As it was: 18 relays, with a second level | 16.2; 21.8 | 22.7; 32.1 | 18.7; 25.1 | 17.3; 22.7 |
| **One level: 24 relays, or 30 for 999 nodes** | **11.8; 17.1** | **16.6; 23.4** | 21.6; 32.8 | **14.7; 21.6** |
| One level, and 54 relays | | | | 17.7; 33.2 |
| One level, and a relay holds stragglers' replies for 0.3 ms, not 1 | 13.1; 21.8 | | | |
| Or for 2 ms | 12.2; 17.2 | | | |
| Or sends the last fifth at once | 19.8; 27.9 | | | |

The second level cost a round trip, a second wait for stragglers, and a third machine on each copy's way that may stall. **One level loses if messages are dear enough,** as the third column shows.
A relay then passes on 20 frames for each batch where it passed on 5 or 6, and the writer has a third more relays. Every variant that sends the writer more replies is worse, since one core reads them all here.

## The pace
Relayed batches are paced at half of their mean wait, which moves by a 32nd with each batch. A stall fills that mean with hundreds of batches' waits. Later batches were then held for up to 50 ms each, until about a hundred had passed.
The mean now counts only as far as one of the last four waits bears it out. From 0.5 to 1 s after a stall of disks, 48 nodes then have a p50 of 8.7 ms and a p99 of 11.2, where they had 31 and 56.

**Wrong guess: that the least of the recent waits would be the better measure,** as it is for a router's queue. It changed nothing on a healthy fleet, and under overload it let queues build: with messages of 100 µs it gave 25.7; 41.8.
The rows above for 0.3 ms and for the last fifth ran with it. A pace that follows the mean does feed on itself, but that is what protects a writer which is short of cores.

## The leader's thread
`cargo bench -p ledgerline-protocol --bench shipping_cost` now times each kind of work. These are from a crowded machine, with both builds running at once, on batches that touch all 400 groups.

| µs: before; after | 24 nodes | 474 nodes | 999 nodes |
|---|---|---|---|
| Shipping a batch | 254; 220 | 714; 535 | 1,838; 1,016 |
| Counting it | 101; 100 | 355; 367 | 1,156; 870 |
| A review, of which there are ten a second | 1,591; 352 | 3,275; 1,016 | 6,875; 2,271 |
| The worst review afterwards, which plans | 1,318 | 3,901 | 5,960 |
| A report, of which there are five a second | 871; 420 | 1,683; 766 | 3,322; 1,491 |

Like runs differed by up to twofold, so only the reviews and reports have clearly gained. Counting was not changed.

| Change | What it saves |
|---|---|
| One level of relays, and one buffer for all nodes' shares | A copy of each frame, and two allocations for each node |
| Hash maps in place of trees, and no search for a standby's zone where there is none | Over half of a report |
| `leader/calm.rs` | Nine plans of ten, while nothing is amiss. With a zone out, every review still plans |

**Not built: counting or reviewing on another thread.** Counting is linear, at about 1 µs for a node, and shares the roster and the quorum with shipping. A review would need a copy of both and of the layout, which costs much of what the review does.

## Fixed sets of nodes
A batch is late if three copies of any group are. On 18 nodes, 400 groups use nearly all 756 such triples. [The floor](../scripts/floor/main.go) has three fixed sets of six, and so 60. That is one reason why its tail is shorter.

| p50; p99, ms | 18 nodes | With much theft | 474 nodes | After a zone and a node, on 18: sources; targets |
|---|---|---|---|---|
| **Mixed, as it is** | 5.1; 6.8 | 5.2; 9.2 | 11.8; 17.1 | 11; 5 |
| Fixed pairs in each zone, joined in nine sets | 5.0; 6.4 | 5.1; 7.7 | | 7; 4 |
| Fixed sets of six | 5.0; 6.4 | 5.0; 6.8 | 11.1; 16.3 | 3; 4 |

They gain up to 2.4 ms of the p99, and lengthen the stall after a zone and a node by a quarter to two thirds, or far more on a larger fleet. One set for each pair of a zone's nodes would keep all targets, with at most 300 triples. It was not tried.

## Bytes that were not saved
The writer still sends nine copies of each record: six to storage, and one to the replicas of each zone.

| Option | Saves | Why not |
|---|---|---|
| One replica feeds the other zones | 2 of 9 | A read on a replica waits for the feed, and so for another hop. The bytes would leave a smaller machine |
| Storage nodes feed the last two lanes | 2 of 9 | Four of six would become four of four, unless the extra round trip is waited for |
| LZ4 on the feed alone, which no commit waits for | 6% | Too little |
| Keys that share a prefix with their neighbour | Perhaps a quarter | A new stored format, and a blind write does not know its neighbour |

## What stands in the way
- A batch to 400 groups waits for about the slowest thirtieth of its machines, and one to 18 for the slowest fifth. Only fewer groups or [a front group](front-group.md) can change that.
- Keeping parents' summaries out of a batch would take it from 189 groups to 114. On 474 nodes that is still four in five of them.
- The simulator's writer does nothing but send and receive, and its plans and reports take no time.
