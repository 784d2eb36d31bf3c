# The bad day at the full rate

**Question.** On 32 cores a writer of 8 [now sustains 128,000 cold payments a second](the-cold-ledger.md) through a gateway. One machine has no limit on packets, and no zone to lose.
Does the whole bad day hold at the full rate, with 30 storage machines and 15 replicas, and how far is each minute from a floor that runs beside it?

**Answer. No.** It made 56,000 of the 60,000 a second, where [0.3.0](the-whole-bad-day.md) made 45,000 with no fault and collapsed at half the rate. So a backlog grew, and **the p99 missed its target in every minute.**
All 104.7 million acknowledged payments were found. The writer did not slow down as the ledger nearly doubled, and the archive kept up all day.

## Method
Three database machines of 8 cores and 13 replicas of 2, 30 storage machines of 2, three members of etcd, five machines of 2 for one MinIO store, and five of 8 with a gateway of two threads each. All were virtual, on hosts with other tenants,
and their traffic went through a tunnel that uses their own cores. The ledger began with 120 million payments with random keys, caches had 160 MB, all 400 groups were written, and storage read its disks directly.
10,000 plain clients offered 60,000 payments a second, and 10,000 more 100,000 look-ups. It ran once, on a release build of 4784cf1e, and took 132 core-hours.

    scripts/bad_day.py plan … --riders 200000 --clients 10000 --lookup-clients 10000 --check payments \
        --set cache_mb=160 --set stripe_groups=400 --set direct_reads=true --gateway-flags "--threads 2"

The floor ran all day at 50 requests a second, through the writer's machine and all 30 stores. It has a client's round trip and a quorum, but no probe. It also waits in the queues that our own load causes, so it is generous to us.
Each client's payments were compared by their count and a sum of their contents. The balances were not added up, and nothing was restored from the archive.

The archive ended at 45 GB, which no one machine could hold. With one machine of the store as its only front, that machine was saturated and the archive fell five minutes behind during the load. Before the day, the storage machines were spread over all five.

## The day
| Minutes | What begins | Payments a second, by the minute | Commits stopped, s | Payments' p99, s | The floor's, ms | Look-ups' p99, ms | Longest lag, s |
|---|---|---|---|---|---|---|---|
| 1 to 5 | No fault | 57,000 to 61,100 | 0.16 | 13 to 19 | 25 to 31 | 79 to 672 | 0.4 |
| 6 to 10 | The writer's zone falls silent | 48,300 to 65,300 | **1.51** | 26 to 69 | 27 to 56 | 170 to 4,145 | **1.2** |
| 11 to 15 | A disk turns slow | 49,500 to 60,400 | 0.52 | 65 to 95 | 28 to 68 | 74 to 182 | 0.6 |
| 16 to 20 | A node dies | 43,300 to 66,200 | 0.57 | 115 to 210 | 26 to 64 | 408, then seconds | 0.8 |
| 21 to 30 | The zone returns empty | 34,300 to 72,500 | 0.51 | 229 to 354 | 25 to 109 | Seconds | 0.7 |

- The payments' p99 is the backlog of the slowest clients' machine, each of which has a fixed share of the clients. One machine had cleared its own by the end, and waited 117 ms at the median. Another was six minutes behind, and from minute 17 its look-ups fell behind too.
- No payment was refused. 6,866 look-ups were, in the minute of the failover.
- All 800 standbys were ready within two minutes of the zone's loss, and all groups had six copies within three of its return. At a minute's end the archive was at most 11 s behind.

## Where the time goes
The stages are the writer's means in ms, for the first five minutes, and for the five after the zone's loss. The probe's are of one sample of 10 s.

| | No fault | A zone is out | On one machine | The limit |
|---|---|---|---|---|
| A group's probes | **42** | Not sampled | 2 | One round trip: 2 at least here |
| Batching; planning; shipping | 8.2; 7.5; 3.8 | 7.6; 6.7; 5.0 | 1.2; 0.7; 0.6 | |
| The quorum | 18.6 | 30.9 | 1.3 | |
| Counting and waking | 9.7 | 12.6 | 0.6 | |
| Sum | 90 | | 6.4 | The floor's p50, with its client's trip: 10 |
| Batches a second | 74 | 99 | | |

| Machines in minutes 3 to 5, % of their cores | In the node | In the tunnel and all else | Withheld by the host | Idle | Packets a second |
|---|---|---|---|---|---|
| The writer | 55 | 20 | 3 | 20 | 39,300 |
| Storage, the mean of 30 | 11 | 15 | 8 | 66 | 2,400 |
| Storage, the worst | 22 | 10 | **54** | 14 | 1,500 |
| Replicas | 24 | 20 | 7 | 47 | 6,600 |
| Clients and gateways | 27 together | | 6, and 18 at worst | 66 | 11,300 |

The writer took 72 µs a payment, where 0.3.0 took 97. When half, 90% and all of the storage machines had answered a batch was not traced in this run.

## What stands in the way
- **The machines mostly waited.** 10,000 plain clients carry 60,000 a second only while a payment takes 167 ms, and it took about that. The stages explain 90 ms. The rest is the clients' links, the lanes and second waves, which were not timed.
- **The probe is the longest wait, and we infer that the last machine sets it.** A group of 100 calls probes 400 keys, so it reaches all 30 machines and waits for the last. One had lost half of its cores to its host.
  A page read, which has a choice of copies, took 18 ms in the same seconds. A quorum hides a slow machine, but a key's filter is kept by one copy only, and [probes now stay with it for 50 ms](storage-under-random-keys.md). That was right for six nodes on one disk, and may be wrong here.
  The next designs to try are filters on two copies with the first answer taken, and calls that go on as their own four answers arrive.
- **Every stage grows with the batch.** At 74 batches a second, planning and waking alone take 17 ms.
- **These hosts cannot show 20 ms:** the floor's p99 was never under 24. But our median of over 100 ms without a backlog is ten times the floor's, so the hosts are no excuse.
- **Wrong guess: that the 128,000 of one machine left enough room.** That figure had six storage nodes, no look-ups, no tunnel and a round trip of microseconds.
