# The first bad days on separate machines

**Questions.** One machine has no limit on packets, and its nodes share their cores and one disk, so it cannot answer these.
1. On a new ledger, how far is a commit through gateways from the floor now, at 60,000 and at 150,000 a second, and what do 100,000 look-ups beside it wait?
2. On an aged ledger with random keys, does the main job keep up, and what does each fault of [the bad day](the-bad-day.md) cost?

## Method
Three database machines of 8 cores and 13 more replicas of 2, three etcd members, an S3 server, and five machines of 8 cores with a gateway of two threads each. A new ledger had 18 storage machines of 2 cores,
and the bad day 24, so that a zone has enough left after two of its nodes have failed. All were virtual, on hosts with other tenants, and their processors differ by up to a factor of two.
Traffic goes through a tunnel that uses the machine's own cores. There was TLS. **Each line is one run,** with the waits of the first or the worst machine, as stated.

## The first cluster, at 99f14013
It took 39 core-hours. The writer lost 5 to 14% of its time to its host. Runs took 8 to 10 s, and these are the worst machine's waits.

| A new ledger, a second | p50; p99, ms | The floor, just before | The writer's packets a second |
|---|---|---|---|
| 60,000 from 4,000 plain clients | 16.4; 33.8 | 10.3; 20.2 | 38,000 |
| The same again | 20.0; 43.8 | 9.1; 15.9 | 35,000 |
| 120,000 from 6,000 | Fell behind, at 104,000 | | |
| 150,000 from 8,000 | Fell behind, at 139,000 | 19.9; 110 | 25,000 |
| 60,000 beside 100,000 plain look-ups | 25.7; 48.9. Look-ups 29; 73 | | 61,000 |

The bad day ran at **half the rate,** 30,000 payments and 50,000 look-ups a second, since this build was known to fall behind. The ledger had 5 GB, caches 100 MB, and each of its 30 intervals took 12 s. Every one of 11.2 million acknowledged payments was found.

| Until the next fault | Commits stopped, ms | Payments' p50, ms | Their p99 in intervals without the fault | Look-ups' p99 in those |
|---|---|---|---|---|
| No fault | 54 | 49 to 57 | 87 to 160 | 61 to 113 |
| The writer's zone falls silent | 1,511 | 43 to 78 | 122 to 291 | 48 to 125 |
| A disk turns slow | 122 | 43 to 64 | 122 to 140 | 52 to 76 |
| A node dies | **447,** with [stand-ins](stand-ins.md) | 67 to 76 | 139 to 158 | 55 to 74 |
| The zone returns empty | 104 | 65 to 86 | 123 to 175 | 66 to 88 |

**The faults cost little, and the healthy day is the problem.** The writer's machine was a third idle and storage two thirds, and a node's queue and fsync took 0.8 ms. Yet the quorum took 14 ms and a page read 12.
The writer handled 91,000 packets a second, and its tunnel stops at about 120,000. So every round trip queued there, and a payment makes three in turn: its client's, its probes' and its commit's.
Of its 36,000 messages a second, 5,600 were batches. By arithmetic, some 17,000 were for the replicas' questions and 13,000 were probes, nine to a message.

Two changes followed. A replica spaces its questions by a quarter of their answers' time. And the thread that sends reads lengthens a round by 120 µs for each node that it reaches, up to a third of an answer's time.

**A wrong figure.** The report showed replicas up to 10 s behind, though they refused no read. `bench --lag` asked for a sample every 20 ms, one at a time, and a read took longer than that. It now asks for all at once.

## The second cluster, at 8fb14924
**Questions.** With fewer packets, and [a cache that no longer spins](probes-in-groups.md), what do random keys and look-ups wait at the full rate?
And with [one level of relays](wide-batches.md), how do 300 storage machines of one core, with all 400 groups written, compare with 18 in the same hour? The simulator cannot say what a relay's messages cost there.

**Neither was answered well, since the hosts were far busier.** Two clusters took 18 and 82 core-hours. Every acknowledged payment was found. These are the worst machine's waits.

| Storage machines | Load, a second | p50; p99, ms | The floor at 60,000 |
|---|---|---|---|
| 24, aged, random keys | 60,000 beside 100,000 look-ups, for a minute | Fell behind, at 37,200 and 81,600 | 26; 50 |
| 18, a new ledger | 60,000 | Fell behind, at 53,800 | 37; 148, and 46; 161 |
| | 20,000 | 38; 83 | |
| 300, a new ledger in all 400 groups | 20,000 | **48; 97** | |
| | 60,000 | Made 60,800, but from 0.9 s behind | |

In the aged run the writer's packets fell from 91,000 a second to 38,000, at a higher rate. But storage and clients lost 19% and 26% of their time to their hosts, and some machines half, so a round trip still took 14 ms.
With 4,000 clients of one call each, three such trips in turn allow about 37,000 a second. **That fewer packets shorten a payment is therefore not shown.**

The 300 machines were within 1.2 times the 18, at a third of the rate, and under noise that would hide a difference of 10 ms. They were 79% idle. The writer's own meter was too large to be copied, and is lost.

### A zone, the writer and a node, on 300 machines
All fell silent together at 20,000 a second, with one member of etcd and five replicas. **Commits stopped for 7 s, and on one client's machine for 10, where the aim is 3.** The rate was back after 12 s.

| Seconds | What the replicas' logs show |
|---|---|
| 0 to 3.3 | etcd did not answer. Its lost member had probably been its leader. |
| 3.3 | A replica of two cores claimed the volume. Its half second of `last_resort` was not enough, since a large node reached etcd only at 3.7. |
| 3.3 to 7 | No commit. That fits the grace of 2 s and a copy; the new writer's own log is lost. |
| 7 to 11.7 | The small writer made a quarter of the rate, and then handed over. |

### What stands in the way
- **A payment with random keys makes three round trips in turn, and a look-up makes three too:** its client's, its replica's question and the writer's echoes. At the 3 to 14 ms that a trip takes here, that cannot fit in 20 and 12.
  A commit that is shipped before its probes are answered would save one. Replicas that each send echoes to a group of their own would save the other. Neither is built.
- **The floor has neither of those trips,** so it is too low for these loads.
