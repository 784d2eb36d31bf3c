# What a round trip costs, and who should not wait for one

**The busy polling is not in the product,** since [statements that compute take turns](bugs/X15-busy-statements-depose-the-writer.md) on the same loops by another scheme. The code is in commit 75bfca7. A simpler kind [was tried later](ordinary-transactions.md).

**Decision.** A transaction that was granted a lock ahead of other waiters is treated as urgent until it ends. If
one of its replies waits for storage, the batch that it needs closes early, provided that no more than one batch is in
flight. After each of its replies its event loop polls for up to 0.4 ms in place of sleeping, unless that client was slower
last time or the machine is short of cores. The loops stay on epoll. **This made `orm-hot` a quarter faster, and all three
targets for transactions of several statements are still missed.**

| Benchmark | Before | Now | Target | What bounds it |
|---|---|---|---|---|
| `assorted@orm-hot@32`, against the peer | 1.1 times | 1.3 times | 2 | One commit's latency and five round trips for each holder, as in PostgreSQL |
| The same with early results | 2.7 times | 3.4 times | 5 | Five round trips for each holder, at about 170 µs each |
| `distant-commutative-flat` | 43,000 to 56,000 a second | 58,000 to 64,000, by more threads in the load generator | 60,000 with a p99 of 22 ms | The machine: 23 to 25 cores for the writer and the generator |
| TPC-C | 2.4 times | Not measured on a quiet machine; no gain on a busy one | 5 | About 0.95 ms of the writer's CPU for a transaction, spread evenly |

## The problem

A payment of seven statements cost the writer some 265 µs, against 80 as one call. We profiled it, expecting to find a few
expensive steps in each statement's set-up. There were none. In a release build on a busy machine the kernel had about 42%
of the loops' samples. In our own code the largest entry, at 5%, was a polling function that we take to hold the prefetching of a
connection's state; a page's binary search had 2.5%, and nothing else had 2%. In a `quick` build's stacks the
`send` call alone had 24%, since on loopback it also delivers the packet and wakes the client. TPC-C's profile is as flat.

So a statement cannot be made much cheaper. But under a hot row only the holder's statements decide the rate, and those
were waiting for two things that could be spared: threads waking from sleep, and batches waiting for company.

## The hot row

The options are in fb798a1, behind switches that one running cluster changed between runs. It was a release build on a
quiet 32-core EPYC virtual machine, with nine storage nodes, two replicas, and 32 `pgbench` clients for 2 s a run.
The host withheld 0.2 cores at most. The writer's cores were sampled for one second of each run.

| `orm-hot` | Transactions a second | Median against the peer | The writer's cores |
|---|---|---|---|
| The peer, with 32 clients | 1,627; 1,523; 1,362 | | |
| 68709a9 | 1,721 to 2,010 in six runs | 1.21 | 1.4 to 1.5 |
| With no change | 1,488; 1,617; 1,753 | 1.06 | 1.5 |
| The batch closes early | 1,763; 1,816; 1,773 | 1.16 | 1.6 to 1.7 |
| The loop polls | 1,692; 1,663; 1,836 | 1.11 | 1.6 to 1.7 |
| **Both (chosen)** | **1,968; 2,009; 2,201** | **1.32** | 1.9 to 2.2 |
| Both, and the loop also polls while the reply waits for storage | 1,942; 1,916; 2,083 | 1.28 | 2.4 to 2.5 |
| Both, and the loop yields its core between polls | 1,815; 1,911; 2,035 | 1.25 | 1.9 to 2.0 |
| Early results, with no change | 3,765; 4,223; 4,166 | 2.74 | 2.6 to 2.7 |
| **Early results, and the loop polls (chosen)** | **5,096; 5,201; 5,986** | **3.41** | 3.7 to 3.9 |
| The same, yielding between polls | 4,819; 4,858; 5,384 | 3.19 | 3.5 to 3.7 |

**The price** is up to a core for each contended row whose holder is prompt, and more batches. The second is bounded by the
rule of one batch in flight, so a large fleet, which nearly always has more, should be left at its own pace. That was not measured.

**The ratio's fall from 1.5 to 1.1 was mostly the machine, and partly ours.** Commit 68709a9 itself makes only 1.2 times
the peer here, but our median was 12% below its. Run at the same time on a busy machine, four pairs gave 0.95, 0.95, 1.04 and
0.95 times its rate. In the three slower pairs nearly every statement took a little longer, and none had gained a wait. A lone commit took as long
as before, with about as many context switches. We did not trace it further.

**Farepath as separate statements on loopback is no slower than it was.** 68709a9 made 19,634, 21,407 and 20,769 a second.
In the one round in which the host withheld nothing we made 20,025 without the changes, and 23,354 with them and with the naps
below. In the other two it withheld 1.4 to 2.8 cores from us alone: 12,600 and 14,819 without, and 16,273 and 16,572 with.

## Distant clients

The same machine, with 2 million riders, 1,500 clients, and 3 s a run. The cores that the host withheld are in brackets.

| Flat out | Payments a second | The generator's cores |
|---|---|---|
| As it was: 8 threads in the generator, which wake for each call | 48,117 (1.4); 43,035 (4.3); 56,276 (0.1) | 7.1 to 7.9 |
| Those threads wake on ticks of 0.15 ms | 49,289 (0.9); 44,638 (3.6); 56,974 (0.0) | 7.0 to 7.8 |
| **12 threads, on ticks (chosen)** | **58,031 (0.4); 61,164 (0.2); 64,313 (0.0)** | 8.2 to 9.2 |
| And the writer's loops nap while uncontended transactions are open | 50,627 (2.8); 57,624 (0.5); 68,453 (0.1) | 7.9 to 9.7 |
| 22 loops in place of 16; without and with those naps | 51,282 (0.4); 54,215 (0.2) | 8.3; 8.4 |

| 60,000 a second offered | p99, ms |
|---|---|
| As it was | 508 (0.1); 639 (0.4); 477 (0.0) |
| 12 threads on ticks, and naps | 766 (1.1); 307 (0.2); 41 (0.0) |
| The same, with the longest naps whether or not cores are short | 434 (1.4); 169 (0.1); 33 (0.0) |

**All of this gain is the load generator's**, whose eight threads had been saturated. The writer still takes 14 to 16 cores,
so 60,000 a second leaves the machine no room, and the queue decides the tail. The naps won one round of three flat out, so they
were not kept. The chosen settings were not run with 60,000 offered.

## io_uring

Before rebuilding the loops around it we measured the most that it could save, with a small echo server in C that was not
kept. It had 200 loopback connections, was offered 25,000 requests a second, and ran on a very busy machine. These are
medians of five runs, in µs of the server's CPU for a request.

| | Wakes for each request | Naps for 0.3 ms |
|---|---|---|
| epoll, `recv` and `send` | 5.4 | 4.1 |
| io_uring: multishot receives, provided buffers, registered files, and one submission for all replies | 5.3 | 10.2 |
| The same, with deferred task work | 6.0 | 6.5 |
| epoll, with Reno in place of the machine's BBR | 5.8 | 4.6 |

The cost is in TCP and in waking the peer, and not in entering the kernel. A ring with deferred work also belongs to one
thread, whereas [a loop must be able to change threads](stuck-event-loops.md). So it was not built.

## TPC-C

With 4 warehouses and 32 clients on a busy machine, four alternating runs made 1,646 to 3,721 transactions a second without
the changes and 1,476 to 3,080 with them, at 0.93 to 1.04 ms of the writer's CPU each. That shows no gain, and the noise would hide
a small loss. The consistency conditions held. Our runs on the quiet machine are void: they cost 4.8 ms a transaction, which is
about what the workload costs without its two indexes, and we had given the load a time limit that it probably reached.
No stock driver for PostgreSQL was to be had, so these are the scripts of `workloads/tpcc`.

## Wrong guesses

- That moving futures was costly. A `quick` build copies over 150 KB for each payment in that way, but a release build
  optimises nearly all of it out. Profiles of `quick` builds overstate `memmove`.
- That more loops would help, since sixteen seemed about 80% busy. The writer used no more cores with 22, and was slower.

## Not built

- **Dependence by column** ([early results](early-results.md#not-built)) would spare TPC-C's payment two waits for storage with
  a hot row in hand. It is the likeliest large gain there, and it changes the argument for R2. It was [built later](dependence-by-column.md).
- **Prepared statements that follow their connection to a new loop.** Their reference counts are now shared between
  cores. The functions concerned had 3% of the loops' samples.
