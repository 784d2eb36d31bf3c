# The fleet

**Questions.** [The last run on 300 machines](first-bad-days.md) was drowned in its hosts' noise, and one machine cannot give hundreds of nodes a core and a link each.
1. With all 400 groups written at 60,000 payments a second, how does the p99 on as many storage machines as can be had compare with 18 in the same hour, and with the floor?
2. There, how long do commits stop when the writer is killed, when it is paused and wakes, and when its zone and a further node are lost?
3. What does the repair cost when that zone returns empty, and does any replica refuse a read?

**Answers.** The pool refused over 500 machines, so the fleet had 480. It kept up with 60,000 a second, at about twice the p99 of 18. A killed writer's successor had its cut in 0.94 s.
The loss of the writer's zone and a node stopped commits for 4.3 s, where the aim is 3. Every acknowledged payment was found after every run.

## Method
The build was 1132dd57. There were three database machines of 8 cores, six more replicas of 2, three members of etcd, and five machines of 8 cores with a gateway each. Storage machines had one core.
The ledger was new, with 2 million riders in all 400 groups (`stripe_groups = 400`). Clients were plain, and there was TLS. The 18 machines were among the 480, and ran four minutes earlier.
**Each line is one run** of 10 to 12 s, with the waits of the worst of the five machines. All machines were virtual, on hosts with other tenants. The cluster took 190 core-hours.

| Storage machines | Clients | p50; p99, ms | The floor's | Storage's time lost to its hosts |
|---|---|---|---|---|
| 18 | 4,000 | 20.5; 38.9 | 12.7; 24.2 | 16% |
| 18 | 4,000 | 26.8; 54.0 | | 25% |
| 480 | 4,000 | One machine fell behind, and the others had p99s of 117 to 379 | | |
| 480 | 8,000 | **50.7; 108.** Four of the five machines had 63 to 75 | Fell seconds behind | 8% |

800 clients that each wait for one call can offer 12,000 a second only while a call takes under 66 ms, which is why the third run fell behind.
**The floor is no floor at this size.** It writes to all 480 stores itself, and fell behind with batches every 5 ms and every 25. Ledgerline sends a batch to 25 relays.
The floor also overloaded the first writer's link, which resent 4% of its packets, so the writer handed over before the fourth run was measured.

| A commit's stages in the writer, ms | Batching | Planning | Shipping | The quorum | Counting | Waking | Batches a second |
|---|---|---|---|---|---|---|---|
| 18 machines, first run | 1.7 | 0.9 | 1.0 | 8.0 | 0.5 | 0.8 | 284 |
| 480 machines | 4.7 | 2.1 | 2.9 | 16.1 | 1.3 | 1.3 | 102 |

The quorum doubles, as [the simulator](wide-batches.md) said: a relay is a second round trip, and the slowest of 400 groups decides. Batches are paced by that wait. The writer's machine was a third idle, and storage over four fifths.

## Faults on 480 machines
Each came under 60,000 payments and 10,000 look-ups a second, from 8,500 clients. Times are seconds after the fault.

| Fault | A replica claimed | It had its cut, and was the writer | Clients' commits were back | Aim |
|---|---|---|---|---|
| The writer is killed | 0.25 | **0.94** | 1.5 | A cut within 1 |
| The writer is paused for 6 s | 1.2 | **1.7** | 2.0 to 2.4 | The same, which is missed |
| The writer's zone and a node fall silent: 161 storage machines | 1.3 | 3.8 | **4.0 to 4.3** | 3 |

- **A silent writer costs a second more than a dead one,** since that is how long its replicas wait for it. The paused writer refused its clients' writes as it woke, and left its epoch within 50 ms. The ledger had exactly the acknowledged payments.
- **With a zone and a node,** the new writer soon had standbys for the five groups with three copies, and then waited out the grace of 2 s. [The release waits 1 s,](losing-the-writers-zone.md) and was not run here. etcd answered throughout, unlike [last time](first-bad-days.md).
- **The backlog is the larger cost.** The writer could make 70,000 to 90,000 a second, so the payments that fell due in those 4 s took 40 s to clear.
- Each fault refused about 500 look-ups, one for each connection, once replicas had not heard from a writer for a second.

### The zone returns empty
It returned 45 s later. All 400 groups had six copies again within 18 s, and **no replica refused a read** meanwhile. But the segments held only a few megabytes each.
Payments' p99 was 0.3 to 1.8 s in that time, against 0.11 to 0.18 before the fault, **so the aim of 1.5 times is missed.** The quorum's wait rose from about 40 ms to 50 and 70, and with 8,000 clients that is enough to queue.
From 60 s on, the writer's host took 20 to 53% of its time, and the load fell up to 10 s behind. The writer handed over at 104 s, when it waited for a core 44% of the time.

## What this implies at 4 TB
- A batch there reaches about 190 groups on 840 of 1,000 nodes. This run gave each batch up to 400 groups on 480, so the fan-out was of the same order. The simulator adds a quarter to the wait from 474 nodes to 999.
- A failover copies nothing, so the first two faults should cost the same.
- The copy after a zone and a node grows with the segment. Here it was megabytes, and there it is [10 GB](../docs/operate/sizing.md).
- To clear a stall's backlog in twice the stall's length, the writer must be able to make 90,000 a second throughout. On 8 cores it did so only at its best.
