# Where the time goes at full size

**Question.** At 60,000 payments and 100,000 look-ups a second, on about 1,000 machines with all 400 groups written, what do the machines wait for,
and how far is that from the least that they could take? One machine cannot say, since its network is free and its nodes share their cores.
We first ask 18 storage machines, which also tries the scripts, and then the whole fleet once.

**Answer, at 1806c939.** The main job falls behind on either fleet, and the cause is the writer's machine. Storage machines are idle for 86% of their time on the large fleet, and their disks take under 1 ms of a commit's 67.
The writer's stages each grow with the batch, and its way out to the network is a queue. Machines that answer last have had their cores taken by their hosts, and four of six hides them.

## Method
**The pool would lend 500 machines at most, so the large fleet has 474 storage machines of one core, and not 1,000.** The small one has 18 of two cores. Each had three database machines of 8 cores, 13 more replicas of 2,
three etcd members, an S3 server for the archive, two machines that paid and three that looked up. All were virtual, on hosts with other tenants. Processors differ between hosts, by up to a factor of two.
Traffic goes through a tunnel, which uses the machine's own cores, and a round trip takes 2 ms or more. There was TLS.

The ledger had 100,000 riders with 600 rides each, or 5 GB, in 400 groups of 13 MB, which gives a batch the fan-out of 4 TB. Caches were 80 MB, and storage read its disks directly.
Each paying machine counted its own range of keys. Each row is one run of 10 to 16 s, in an open loop, and gives the worst machine's waits. Every acknowledged payment of every run was found.
`scripts/machines.py` started and metered the machines, and `scripts/machines_report.py` made the figures. The two clusters took 20 and 167 core-hours.

**The limit** is counted in two ways. A payment needs a round trip to the writer, one to storage and an fsync, which is 2 + 2 + 0.7 = **4.7 ms**.
[The floor](../scripts/floor/main.go) measures that same traffic with no database in it, and so includes the tunnels and the hosts' noise.

## The table
| | 18 storage machines | 474 storage machines | The limit |
|---|---|---|---|
| **The main job:** 60,000 payments from 2,000 plain clients, and 100,000 look-ups, a second | Fell behind: 36,100 and 55,100 | Fell behind: 34,900 and 76,500 | The floor, with no look-ups: p50 58, p99 147 ms |
| The same from 250 pipelining clients | Fell behind: 55,700 and 63,600 | Fell behind: 47,700 and 63,000 | |
| 30,000 payments beside 30,000 look-ups: p50; p99, ms | 31; 55. Look-ups 203; 311 | 49; 95. Look-ups 762; 971 | |
| 5,000 payments alone | Not run | 27; 40 | 4.7 |
| **60,000 pipelined payments alone, from one range of keys.** The rest of the table is of this run | **33; 76** | **67; 212,** and 2,481 were refused and sent again | 4.7 counted. The floor on shared links to 18: 10; 15 to 18, and once 14; 28 |
| Over the floor: p50; p99 | 3.3; 4.5 times | 6.7; 12 times | |
| **Phases of a commit, mean ms** | | | |
| Running the call | 0.1 | 0.1 | |
| Waiting for its batch to close | 2.0 | 7.8 | |
| Planning the batch | 1.8 | 6.7 | |
| Shipping it | 1.5 | 6.8 | |
| Waiting for the quorum | 9.7 | 19.5 | 2.7 |
| of which a storage node's queue and fsync | 1.0 | 0.8 | 0.7 |
| Counting, and waking the connection | 3.8 | 7.3 | |
| Batches a second | 305 | 65 | |
| **Storage machines that had answered the median batch:** the first; half; 90%; the last, ms | 6.7; 8.7; 12.2; 22 | 17.7; 23.5; 27.4; 63 | 2.7 |
| The long tail, from 90% to the last | 10 | 36 | |
| **The writer's 8 cores,** %: in the node; in the tunnel and the rest; stolen; idle | 57; 16; 3; 22 | 55; 13; 10; 21 | |
| Its CPU for a payment; what it sent | 76 µs; 115 MB/s | 73 µs; 65 MB/s | The log is 190 bytes a payment, or 68 MB/s for six copies |
| **A storage machine,** %: in the node; in the tunnel and the rest; stolen; idle | 12; 17; 8; 64 | 4; 9; 3; 86 | |
| Its disk was busy, % | 13 | 3 | |
| **The tenth of machines that answered last,** against the faster half: stolen, % | 31 against 3.5 | 12 against 2.0 | |
| Their queue and fsync, ms | 4.3 against 1.0 | 2.0 against 0.8 | |
| Their slices a second | 26,500 against 26,400 | 272 against 266 | |
| **Starting:** half; 90%; all of storage had its segments | Not timed | 20; 20; 20 s, to the nearest 2 s | |
| **Loading** 240 million rows | 93 s | 147 s, with the writer sending 399 MB/s and storage 95% idle | |

## What it says
- **Storage waits for the writer.** Even the first storage machine answers 4 to 15 ms later than a round trip and an fsync explain, and the first 90% answer close together. So the time passes before a batch has left the writer's machine, or on the way through its relays.
  We did not time the inside of the tunnel. On the small fleet its two processes took 1.1 cores of the writer's machine.
- **The last machines are slower, and have no more work.** A commit needs only the fourth copy in each group, so their tail costs little while all zones are up.
- **On the large fleet the writer's stages feed on each other.** Batches are paced at half of their recent wait, a larger batch takes longer to plan, ship and count, and that lengthens the wait. Shipping and counting, which share a thread, took 69% of its time.
- **Plain clients cost packets.** The writer's machine handled 120,000 to 130,000 a second and no more, and the floor's p99 is 147 ms with them. Only [a gateway](gateway.md) can change that.
- **Look-ups queue behind their connection's misses.** A page read took 8 to 16 ms, while replicas were half idle.

So the order of work is: fewer packets (the gateway), less of the writer's CPU (grouped calls), misses that share a round trip (cold keys), and then fewer bytes and less serial work for each batch.

## Not shown
- The floor gave nothing useful on the large fleet. Sending directly to 456 stores every 10 ms, it fell behind at 40,000 a second, since it has no relays. To 18 of those one-core stores it had a p50 of 34 to 45 ms, from a machine that was resending 9% of its packets.
- No fault was injected, and no run was repeated.

## After the gateway, grouped calls and shared probes
**Question.** On the small fleet, do plain clients keep up through gateways, how far is a commit now from the floor, and do keys in any order keep up on a cold ledger? One machine has no limit on packets, so it cannot say.

**Answer, at bc4d157c.** Plain clients now keep up, at 1.7 times the floor's p99. Random keys nearly keep up, and look-ups on a cold ledger do not.
This was another cluster of the same shape, with clients' machines of 8 cores, each with a gateway of three threads. **Its hosts were not the first one's, and the old build was not run on it,** so only the floor ties the two together.
Each line is one run of 6 to 24 s. Every acknowledged payment was found. The large fleet was not run again.

| Ledger | Load, a second | p50; p99, ms | The floor, just before or after | Writer's µs a payment | Its packets a second |
|---|---|---|---|---|---|
| New, 2 million riders | 60,000 from 4,000 plain clients, through gateways | **12.8; 22.4** | 7.5; 13.2 | 40 | 33,000 |
| | The same again | 14.3; 27.1 | 8.5; 16.0 | 43 | 34,000 |
| | 60,000 from 2,000 plain clients, directly | 17.7; 56 | | 47 | 143,000 |
| | 60,000 on 16 pipelining connections | 31; 545 | 18.5; 54 | | |
| | 120,000 from 4,000, through gateways | Fell behind, at 112,800 | | 32 | 22,000 |
| | 60,000 beside 100,000 plain look-ups, through gateways | 22; 39. Look-ups 30; 479, and 14; 30 on the best machine | | 45 | 47,000 |
| | A switchover under 60,000 from 2,000, through gateways | No error or reconnection. The longest wait was 342 | | | |
| Aged, rising keys | **60,000 pipelined, from one range, as in the table above** | **9.7; 20.6** | 12.8; 96 | 35 | 44,000 |
| | 100,000 plain look-ups through gateways, beside 30,000 payments | Look-ups fell behind, at 80,200. Payments 32; 186 | | | 33,000 |
| Aged, random keys | 60,000 on 32 pipelining connections | Fell behind, at 55,900 | | 73 | 54,000 |
| | 60,000 from 4,000 plain clients beside 50,000 look-ups, through gateways | Fell behind, at 50,900. Look-ups 26; 86 | | 80 | 81,000 |

The second line for rising keys was meant to be the whole main job. One paying machine began 20 s late, after the others had finished, and we did not find out why. The writer lost 1.7 cores to its host in that run.

| The run from one range | Before | After |
|---|---|---|
| Batching; planning; shipping, mean ms | 2.0; 1.8; 1.5 | 1.2; 0.5; 0.4 |
| The quorum | 9.7 | 4.2 |
| Counting and waking | 3.8 | 0.3 |
| Storage machines that had answered the median batch: the first; half; 90%; the last, ms | 6.7; 8.7; 12.2; 22 | 2.1; 2.8; 5.3; 8.0 |
| The writer's cores, %: in the node; in the tunnel and the rest; stolen; idle | 57; 16; 3; 22 | 27; 15; 1; 53 |
| A storage machine, the same | 12; 17; 8; 64 | 11; 16; 6; 67 |
| The last tenth of machines against the faster half: stolen, % | 31 against 3.5 | 12 against 1.4 |

**Wrong guess: that the bytes leaving the writer were the queue.** It sent the same 116 MB/s afterwards, and the first machine answered in one round trip. The writer's cores were 22% idle before and 53% after,
so the likelier cause is that the tunnel and the log's threads were waiting for a core. A better host would look the same.

### What stands in the way
- **Random keys wait for probes.** All but one of 26,024 groups were parked, a probe took 9 ms, and the writer was 29% idle. We first blamed the lanes, but they allow 64 parked groups.
  A connection had one batch of 64 calls out at a time, and now has up to 256 after a parked one. That was not timed here, and cannot help plain clients, of whom 4,000 allow a wait of 67 ms.
- **Look-ups on a cold ledger** fall behind while replicas are 57% idle, so they wait too. This run cannot say whether for pages or for the writer's word.
- **At 120,000,** 4,000 clients with one call each allow a wait of 33 ms at most, and the writer's host took a core. It was 30% idle, and sent 152 MB/s.

The later runs are in [the first bad days](first-bad-days.md). This is their main job at half the rate, with random keys on 24 storage machines, before any fault.

| | Measured at 99f14013 | The limit |
|---|---|---|
| A payment: p50; p99, ms | 52; 87 to 160 | Three round trips and an fsync: 6.7 |
| Batching; planning; shipping; the quorum; counting and waking, mean ms | 1.9; 1.0; 0.9; 14.4; 1.6 | The quorum: 2.7 |
| The writer's cores, %: in the node; in the tunnel and the rest; stolen; idle | 35; 19; 7; 33 | |
| A storage machine, the same; its disk was busy | 14; 16; 4; 65; 11 | |
| The writer's packets a second | 91,000 | About 120,000 |

At the full rate, on busier hosts, the first; half; 90%; and the last of the storage machines had answered the median batch after 7.9; 12.4; 22.7; and 44 ms. The last tenth had lost 48% of their time to their hosts, the faster half 5%, and all had the same work.

## At 0.3.0
This is [the whole bad day](the-whole-bad-day.md) in its first five minutes: half the main job's rate, with random keys on 10 GB and 30 storage machines. [The fleet](the-fleet.md) has the same table for 480.

| | Measured | The limit |
|---|---|---|
| A payment: p50; p99, ms | 82 to 120; 155 to 216 | Three round trips of 3 ms and an fsync: 10. The floor had 17 to 32; 43 to 125 |
| Batching; planning; shipping; the quorum; counting and waking, mean ms | 6.8; 5.2; 1.7; 23.2; 3.3 | The quorum: 4 |
| The writer's cores, %: in the node; stolen; idle | 43; 4; 31 | At the full rate it would need 73 in the node |
| A storage machine's, %: stolen; idle | 12, and 50 on the worst; 62 | |
| The writer's packets a second | 51,000 | About 120,000 |

The waits are in the hosts and the tunnel, and the ceiling is the writer's CPU. On one machine it is [the shared disk](the-peak-and-the-disk.md), and then the applier.
