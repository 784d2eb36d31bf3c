# The whole bad day

**Questions.** [The first bad day](first-bad-days.md) ran at half the rate for six minutes. One machine cannot answer these, since its nodes share one disk and it has no limit on packets.
1. Do [replicas that send their own echoes](distant-replicas.md) shorten a look-up where the round trips are real, and there are 30 storage machines to spread them over?
2. With enough clients, does an aged ledger with random keys keep up with the full rate for 30 minutes, and what does each fault cost?

**Answers. No to both.** The full rate fell behind, at 45,000 payments a second, and own echoes did not shorten look-ups. So the day ran at **half the rate.**
All 52.9 million acknowledged payments were found, and commits were back within 2 s of every fault. But the p99 was never under 128 ms, and **from minute 25 the writer fell behind.**

## Method
There were three database machines of 8 cores and 13 replicas of 2, 30 storage machines of 2, three members of etcd, an S3 server, and five machines of 8 cores with a gateway each. All were virtual, on hosts with other tenants.
The ledger had 120 million payments with random keys, or 10 GB, and caches had 160 MB. The S3 server's disk, with 24 GB free, allowed no more, and proved too small even for that. The cluster took 150 core-hours.
The floor's p50 was 17 to 32 ms and its p99 43 to 125, so these hosts could not have shown 20 ms.

## The full rate
10,000 clients offered 60,000 payments a second, and 10,000 more 100,000 look-ups. These are one run of 20 s for each of two `quick` builds, of 1132dd57 with and without the echoes.

| | Payments a second | Look-ups' p50 on the five machines, ms | Their p99 | The writer's cores, %: in the node; other; stolen; idle |
|---|---|---|---|---|
| Replicas share the writer's echoes | 44,700 | 29 to 88 | 79 to 864 | 54; 15; 9; 20 |
| Each sends its own | 39,600 | 26 to 90 | 118 to 342 | 54; 16; 6; 22 |

So that design stays out. **Wrong guess: that more clients would let random keys keep up.** They took away the bound on waits, and showed the next: the writer needs 97 µs for a payment here, so 60,000 would take 5.8 cores.
Beside the tunnel and what its host withholds, a machine of 8 has about 6.

## The day
It ran release 0.3.0 (31a96275), once, with 30,000 payments a second from 6,000 clients and 50,000 look-ups from 5,000.

| Minutes | What begins | Commits stopped, s | Payments' p50, ms | Their p99, in minutes without a fault | Look-ups' p99, in the same | A replica's longest lag, s |
|---|---|---|---|---|---|---|
| 1 to 5 | No fault | 0.20 | 82 to 120 | 155 to 216, and 2,261 in the first | 101 to 152 | 0.9 |
| 6 to 10 | The writer's zone falls silent | **1.89** | 52 to 152 | 134 to 537 | 85 to 114 | 1.4 |
| 11 to 15 | A disk turns slow | 0.22 | 50 to 77 | 128 to 176 | 87 to 178 | 0.8 |
| 16 to 20 | A node dies. By mistake, the S3 server's disk fills too | **0.55** | 65 to 91 | 200 to 602 | 155 to 171 | 4.0 |
| 21 to 24 | The zone returns empty | 0.24 | 120 to 251 | 1,032 to 1,491 | 138 to 170 | 0.9 |
| 25 to 30 | Nothing | 0.35 | Behind: 26,800 a second, falling to 15,500 | Up to 117,000 | 134 to 174 | 1.0 |

- The faults' own minutes had p99s of 2.0, 1.4, 1.9 and 0.36 s. The slow disk stopped no commit for long, but the payments that queued behind it took seconds to clear.
- All 800 standbys were ready within two minutes of the zone's loss. All groups had six copies again within 70 s of its return.
- 3,926 look-ups were refused, all in the minute of the failover. **The aim of 1 s for replicas was missed in three minutes.** The lag is the time until a read on each replica has answered with the payment, so it includes that read's own wait. We did not find the cause of the 4.0 s.
- The archive was out for the last 14 minutes. Commits went on. `status` showed no gap, but the store never returned, so nothing was restored from it.

### Why the writer fell behind
| Minute | 8 | 12 | 18 | 20 | 22 | 24 | 26 | 29 |
|---|---|---|---|---|---|---|---|---|
| The applier's planning, % of the time | 29 | 23 | 45 | 60 | 71 | 79 | 90 | 88 |
| The writer's cores | 3.1 | 3.1 | 3.9 | 4.0 | 4.2 | 4.4 | 4.7 | 4.9 |
| Withheld by its host, % | 2 | 3 | 2 | 3 | 5 | 2 | 1 | 4 |

**Wrong guess: the host,** which took 37% at the moment when we looked. The meter shows that planning had been growing since before the zone returned, with next to nothing withheld.
The likely cause is the cache. The day added 44% to the payments, so 160 MB was no longer a sixty-fourth. At the end the writer unpacked three cached pages for each payment, against 1.6 over its whole term,
and `status` said that its cache was too small. No profile was taken, and no run had a larger cache or a working archive, so neither cause is ruled out. It is [W10400](bugs/W10400-random-keys-slow-down-as-the-ledger-outgrows-its-cache.md).

## A new ledger, on the release
The same machines then ran 60,000 payments a second from 4,000 plain clients, with 18 storage machines, three times for 10 s. These are the worst machine's waits.

| Run | p50; p99, ms | The writer's time lost to its host |
|---|---|---|
| 1 | 43.5; 152 | 27% |
| 2 | 28.0; 84 | 20% |
| 3 | 17.4; 38 | 1% |

The floor had p99s of 484, 367 and 177. But it ran on the machine that the writer had just left, by its own choice, for waiting for a core half of the time. So it is no floor for these runs.

## What stands in the way
- **No run with plain clients on separate machines has met 20 ms.** The best was 22.4, at 1.7 times its floor. Most others had a floor of 16 ms or more, or no valid one.
- **With random keys, a writer of 8 cores is too small for 60,000.** A cold group runs its calls three times and sends four probes for each. Less CPU there matters more than a shorter wait.
- **At 4 TB** the same 30 minutes add 0.2% to the ledger at the full rate, so the cache would not be outgrown within the day. But its share has to be kept as the ledger grows. Standbys that took two minutes here would take hours on 30 machines.
