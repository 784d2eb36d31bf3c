# The writer's CPU again, profile-guided builds, and a machine that is short of cores

**Decision.** The profile-guided build is the one that we recommend for a cluster in use. A lock's shard takes one
cache line, applied commits hand their memory back in arrays, and only the first waiter spins for a holder that has
stalled. Naps are removed, since they lost when they were raced again.

**The target of 50 µs for a payment is missed, and the plain build still needs more CPU than 68709a9.** The
profile-guided build needs less than 68709a9's plain one.

**Problem.** [The last look](cpu-per-payment.md) left the writer up to 16% above 68709a9, and since then the payment
path had gained a metered allocator, plans that are validated by their look-ups, long keys and a write set that can
spill. Three rates on one machine had not been measured at all.

## Method
Our virtual machines have no hardware counters, so CPU time comes from each thread's `schedstat`, and profiles from
`perf`'s timer. Until the last section, the machine was busy with builds, at a load average of 25 to 115 on 32 cores.
Builds that are compared therefore ran at the same time, each with two million riders, six storage nodes, two loops
and 600 plain clients with TLS. Settings that are compared took turns of a second in one cluster. A batch has
few payments to share its cost at these low rates, so compare only within a table.

## Where the difference is
No one function accounts for it. At 15,000 payments a second, the samples in our own code were 9% more than 68709a9's
in the loops, and 20% more in the applier, where most of the rise is in planning pages. But they were also 14 and 15% more in
the volume's and the network's threads, which run no SQL. The kernel's samples were equal within 3%.

| µs of the writer for a payment, at 8,000 a second | Five runs | Median of each run's ratio to 68709a9 |
|---|---|---|
| 68709a9 | 95; 100; 117; 89; 79 | |
| With the changes below | 106; 108; 129; 94; 89 | 1.11 |
| The same with `panic = "abort"`, as 68709a9 has | 99; 106; 129; 93; 89 | 1.07 |
| The same with one codegen unit | 108; 103; 128; 95; 91 | 1.10 |

At 15,000 a second the ratio was 1.05 to 1.08 in four runs. Unwinding stays, since it keeps one statement's bug from
ending the process. One codegen unit gains nothing and builds more slowly. We suspect that the rest is the fetching of
a larger program into cold caches, because it is spread so evenly and a profile removes it. We have not shown that.

## What was tried

| Change | Seen | Kept |
|---|---|---|
| A lock's shard in one cache line. Its flags had grown into a second line, which was not prefetched. | `take_lock` fell from 386 samples to 157, in a run that made more payments. | Yes |
| Applied commits' memory goes back to the loops in arrays, and is prefetched (`commit/spares.rs`). The allocator returned it in linked lists. | The loops' median was 48.6 µs against 50.8, over 30 turns each. The standard error of each mean is 1. | Yes |
| Only the first waiter spins for a stalled holder. When the holder of a busy row lost its core, each later transaction spun in turn, and held up its loop. | With every payment on one account, the loops' median was 47 µs against 54, at the same rate. The usual load, and separate statements, did not change. | Yes |
| No allocation to hold a statement's empty set of tables | Not measured alone | Yes |
| Searching a page by 128-bit prefixes, without branches (deaf069, removed in a599c28) | Alone on cached pages, a search took 158 ns against 149 with keys of 5 bytes, 150 against 133 with 14, and 214 against 165 with 38. | No |
| Prefetching the connection's task and backend before its own prefetcher runs | 53.7 µs against 54.4, over 20 turns each, and the means were the other way round. | No |

**Wrong guess:** that searches were slow for their mispredicted branches. Without branches each comparison waits for
the last one's three loads, which the processor had been starting early on its guesses.

## Profile-guided builds
`scripts/build-pgo.sh` now trains on an aged ledger beyond its cache, look-ups, the ledger's checks, `pgbench`'s own script and seven of
`workloads/assorted`. TPC-C and sysbench are left out, to judge it by. Both builds are of 5de2dcb, and the figures are medians.

| The writer's CPU | In the training? | Plain | Profile-guided | Change |
|---|---|---|---|---|
| A payment, at 10,000 a second (five runs; 68709a9 took 132 µs) | Yes | 145 µs | 126 µs | −13% |
| A TPC-C transaction (three runs) | No | 1,020 µs | 841 µs | −18% |
| A sysbench transaction (one run) | No | 1,102 µs | 943 µs | −14% |
| A `GROUP BY` of 2.2 million rows (five runs, as below) | Its like | 670 ms | 520 ms | −22% |
| A join with a window function | The join's like | 730 ms | 630 ms | −14% |
| A recursive query with numerics | No | 360 ms | 250 ms | −31% |
| `to_char` and a regular expression over 275,000 rows | No | 1,090 ms | 1,460 ms | **+34%** |

Storage nodes took 18% less for TPC-C. So the gain carries over to transactions that the profile has not seen, and the price is
paid by built-in functions that it never ran, which are optimised for size. That suits a database for transactions.
`make build` stays plain, because the script needs two builds and a running cluster. It took 13 minutes on eight busy cores.

## On an idle machine
One 32-core AMD EPYC virtual machine, 40 million riders, plain builds, 15 replicas, 100,000 look-ups a second and 2,500
plain clients. Each cell is **one run of 6 s**, in which the host withheld 0.4 cores at most. Both used c21e5d2's load generator.
That commit still had naps.

| Offered; `scripts/benchmark.py --replicas 15` | 68709a9: p99, ms | Its writer, µs | c21e5d2: p99, ms | Its writer, µs |
|---|---|---|---|---|
| `steady-wide@60000` | 13.6 | 99 | 9.7 | 116 |
| `steady-wide@80000` | 19.2 | 97 | 17.2 | 106 |
| `steady-wide@100000` | 87.6 | 97 | 32.0 | 98 |
| `steady-wide@120000` | Not run | | Fell behind, at 104,949 a second | 97 |
| `busy-cores`: 60,000, with eight cores kept busy | 46.6 | 91 | 59.4 | 95 |

So **the rate within 20 ms is still 80,000, against a target of 120,000, and eight busy cores put the p99 at three times
its target.** Both fail with 25 or 26 cores busy, the load generator's and the replicas' among them. We take the bottleneck to be the
wait for a core at each hand-off, [as before](short-of-cores.md). The profile-guided build was not measured here.

Stock `pgbench` with 1,200 clients and two replicas made **155,480 payments a second** for 60 s, against a target of 150,000, at
81 µs in the writer. That is one run, with no core withheld. 68709a9 was not run beside it, so it shows no gain.

Settings then took turns in one cluster, by the knobs and `scripts/race.py` of c21e5d2. Each had 6 or 8 measured seconds, and a turn
can inherit a backlog, so *typical* is the median of its seconds' p99s. Waits are in ms.

| Load | Setting | p50; p99 | Typical | Look-ups' typical | Writer, µs | Cores withheld |
|---|---|---|---|---|---|---|
| 60,000, eight busy cores | As it was | 14.8; 62 | 42 | 17.2 | 100 | 0.2 |
| | **No naps** | 12.2; 40 | 37 | 10.5 | 99 | 0.2 |
| | Time slices of 0.1 ms for all nodes | 14.8; 41 | 38 | 17.0 | 99 | 0.1 |
| | The same, and for the load generator | 14.7; 58 | 45 | 13.3 | 99 | 0.1 |
| 90,000 | As it was | 26.0; 121 | 53 | 14.0 | 104 | 3.1 |
| | **No naps** | 21.0; 50 | 45 | 10.3 | 106 | 1.8 |
| | Short slices for nodes and load generator | 19.8; 54 | 55 | 14.3 | 102 | 1.5 |
| | Batches of 2,100 rows or 3 ms, and loops 70% busy | 21.4; 94 | 59 | 10.8 | 98 | 1.6 |
| | No helper lanes, and so two hand-offs fewer | 23.4; 162 | 52 | 14.5 | 101 | 0.7 |

Naps exist for a machine that is short of cores. There they saved no CPU to speak of, and the waits were longer with them, though
the second race also lost more cores during their turns. They are removed. No other setting could be told from the noise, so none changed.
