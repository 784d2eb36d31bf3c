# Where a payment with random keys waits

**Question.** On a quiet machine [random keys made 47,000 to 61,000 a second,](the-targets-on-32-cores.md#random-keys) of 60,000, with cores idle. Which wait is to blame?

**Answer. No single one.** A cold payment already makes one round trip before its commit, and queues for no lane or lock. With storage in memory and no core withheld, its stages add up to 7 ms, and the rate holds with a p99 of 18 to 27 ms.
When the host withholds cores, or six nodes share one disk, most stages grow together, and 1,000 plain clients fall behind. **On the disk no run met the target:** the best p99 was 154 ms. **No change here made a payment faster.**

**Decision.** A group still waits for its slowest probe, since letting the other calls go on gained nothing that showed. A lane's bound on parked groups now counts calls. The sender's long rounds stay, with tests.

## Method
One virtual machine with 32 EPYC cores, a release build, TLS and six storage nodes. There were two ledgers of 50,000 riders with 600 rides, which is half the earlier size, and caches of 38 MB.
One was in memory (tmpfs), where an fsync is free, and the other on the one disk. 1,000 plain clients offered 60,000 payments a second beside 50,000 look-ups, or 2,500 clients with a round trip of 4 ms.
**Each figure is one run of 4 s,** after 2 s of warming up. The switches and timers are in 104fd852, whose `scripts/race_cold.sh` repeats this.

## The stages
These are means in ms, with the code as it was. The rows in italics are parts of the row above them.

| Stage | Memory | Memory, 6.7 cores withheld | Disk, 2.3 withheld | Disk, just after its load | 4 ms apart, 2.1 withheld |
|---|---|---|---|---|---|
| Waiting for a lane | 0.14 | 0.38 | 0.23 | 0.80 | 0.26 |
| Parked: reads, probes, the real run and its turn | 2.40 | 7.12 | 4.49 | 17.50 | 12.16 |
| *One probe* | *1.34* | *3.99* | *2.33* | *5.38* | *8.72* |
| *A page's read inside storage* | *0.42* | *0.74* | *1.26* | *6.52* | *0.49* |
| Batching | 0.91 | 1.02 | 1.11 | 1.57 | 1.82 |
| Planning | 0.99 | 0.94 | 1.39 | 0.67 | 2.29 |
| The applier's own reads | 0.00 | 0.00 | 0.00 | 0.00 | 0.02 |
| Shipping | 0.55 | 1.13 | 0.70 | 0.79 | 0.70 |
| The quorum | 0.85 | 1.76 | 3.19 | 13.49 | 7.53 |
| Counting | 0.31 | 0.74 | 0.43 | 0.50 | 0.39 |
| Waking | 0.60 | 1.55 | 1.04 | 2.04 | 1.18 |
| **Sum** | **6.8** | **14.6** | **12.6** | **37.4** | **26.4** |
| Payments a second | 60,100 | 50,500 | 52,300 | 24,500 | 59,500 |
| The clients' p50; p99 | 8.1; 19.6 | Behind | Behind | Behind | 35.6; 93.7 |
| Calls a second that were parked twice | 0 | 0 | 0 | 2 | 148 |
| Probes that read a page | 3.0% | 3.8% | 2.3% | 32% | 2.5% |

The sum leaves out a group's first run, the sockets and the clients' own threads. With 1,000 clients it must stay under 16.7 ms with those. No call left its group in any run.
In the fourth column an fsync took 7.3 ms, the host withheld 3.9 cores, and storage had not got its filters back yet.

**Wrong guesses.** We expected reads in series, the applier waiting for leaves, and a queue for the lanes. None of them shows.
Nor do hedges explain the probes that read a page: with 4 ms between nodes there was no hedge, and the share was the same.

**The floor.** A probe that a filter answers needs two wake-ups and some tens of microseconds, and took 1.3 ms. The rest is threads handing work on, on a machine with 22 of its 32 virtual cores busy.
With the delay, a probe took 1.0 to 1.3 times a quorum, which is one round trip too.

## Letting calls overtake a slow probe
Each call's probes were answered apart. Once half of the calls had theirs, the rest got a quarter as long again, and were then left for a second wave. The proof is the same, since a late answer counts only for a row that is still cold.
The code is in 5483426b, with two tests of the engine. It was not run in the simulator.

The host's share changed from run to run, so the table gives the time parked as a multiple of the same run's probe.

| | As it was | Overtaking | Overtaking at once, with no grace |
|---|---|---|---|
| Memory | 1.78; 1.79 | 1.83; 1.89; 1.76 | 1.69 |
| Disk | 1.93; and 3.25 just after the load | 2.00; 1.96; 1.89 | 1.72 |
| 4 ms apart | 1.39; 1.49; 1.36 | 1.49; 1.26 | 1.47 |
| Calls left for a second wave | Under 1% | 2 to 9% | 18 to 20% |
| The clients' p50; p99, in memory with at most 0.3 cores withheld | 8.1; 19.6 | 7.4; 26.5, and 9.2; 21.9, and 8.5; 18.4 | |

**Wrong guess: that the slowest probe was the disk's.** A read inside storage took 0.4 to 1.3 ms, which is no more than answers from memory differ by. Without a grace the wait fell by a tenth at most, and every second group took a further wave.
So it was not kept. It may pay where a disk takes far longer than the network, as in the fourth column above. That was not raced.

## The sender's long rounds
[They](first-bad-days.md) lengthen a round by 120 µs for each node. With six nodes that adds at most 0.5 ms, and **neither a cost nor a gain showed.**

| | With them | Without |
|---|---|---|
| Memory, no core withheld: a probe, ms | 1.41; 1.34 | 1.39 |
| The writer's messages a second | 22,800; 23,000 | 22,500 |
| 4 ms apart: a probe over a quorum | 1.16; 1.07; 1.18 | 1.26; 1.33; 1.04 |

They are meant for 24 nodes and more behind a limit on packets, which one machine does not have. There the writer's packets fell from 91,000 a second to 38,000, together with another change.
That is the only evidence either way, so they stay. The rule is now `reader/rounds.rs`, whose tests pin its bounds.

## The bound on parked groups
This fault was found by reading, and no run above reached it. A lane parked at most 64 groups, and may start 2,000 small ones a second. So once storage took over 32 ms, further calls left their groups, and asked for their rows again one by one.
After 32 such groups the statement *rests* from grouping for a second or more, on all lanes. A silent zone would do that, and so might the tail of a round trip of 14 ms.

The bound now counts calls, and a small group as 16. That is 512 small groups, or 256 ms, and 64 full ones as before. A test parks 200 groups on one lane. **Its gain under a fault has not been measured.**

## What still stands in the way
- **The disk's tail.** Three runs on the disk lost under one core, had means of 9 to 11 ms for their stages, and still had a p99 of 257 ms or more. The means do not show why, and we took no timeline.
- **The margin is thin on one machine.** The writer takes about 125 µs a payment, at eight calls to a group, and storage as much. Less CPU would help more than any wait that we could remove. A cold group still runs its calls three times.
- **Two round trips in turn,** the probes' and the commit's, make a p50 of 18.6 ms at best with 4 ms between nodes. Only a commit that is shipped before its probes are answered would save one.
- **A tail that we have not explained.** In five of the six runs with the delay, the writer read some 1,700 more pages a second, and a read's p99 was 131 ms or more where a probe's was 25 or less. Parked calls' p99 rose from 25 ms to 65 or more.
  That fits one burst of about 7,000 reads, queued in order behind the bound of 64 for each node. The scan that ends each run could be the burst, but should not overlap the payments. A payment's read has no priority over a scan's.
- The ten minutes, the full 5 GB and the archive were not run.
