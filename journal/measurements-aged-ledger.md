# Measurements of an aged ledger

This entry is a record of runs, and not a decision. It has the runs on a ledger far larger than memory, the worse
ones too, with [the later ones](#later-runs) last. [Performance](../docs/performance.md) has the current figures. Where a cell has several figures they are
separate runs, in order, and bold ones missed their targets.

## The aged ledger
`scripts/benchmark.py --rides 600`: 200,000 riders with 600 rides each, which is 10 GB of pages. The caches have 150 MB,
there are two replicas and nine storage nodes, and storage's files are dropped from the kernel's cache each second. One
machine with 32 cores and one disk runs everything. It was an AMD EPYC, or an Intel Xeon where marked †. Its host withheld
under one core unless a row says otherwise. Runs are listed in order, and each run's payments were compared with those acknowledged.

| Benchmark | Before (68709a9) | Now | Commit | Target |
|---|---|---|---|---|
| 60,000 a second for ten minutes, with 20,000 look-ups a second† | | **Fell behind** after about 270 s, twice: 55,584 and 55,187 a second | ef42981; 51b1e22 | p99 20 ms |
| The look-ups' p99 in those runs† | | 7.4 and 7.2 ms | | 10 ms |
| The same load for 180 s | | p99 **23 ms** | 5f6b171 | 20 ms |
| For 40 s, after 20 s of warm-up | | p99 9.7 ms | 9055231 | 20 ms |
| For 30 s, 3 s after a cold start | | p99 **987, 358 and 541 ms** | 1c9a7d7 | |
| Flat out for 10 s, alternating; 128 clients before and 1,500 now | 13,109; 11,988; 12,616 | 139,189; 128,904; 128,174 | 1c9a7d7 | |
| Cache misses a payment in those runs | 1.4 | 0.004 to 0.013 | | |
| Flat out, just after a run with everything cached | | **8%, 25% and 40%†** of that run's 179,345, 141,460 and 160,543 | 1c9a7d7; 9055231; 51b1e22 | 80% |
| Flat out, just before that run | | 71%, 77% and 42%† of it | The same | 80% |
| With a random UUID key, at a quarter of the size; 40,000 offered | | **Fell behind**, at 38,031 a second, with 2.8 cores withheld. Flat out: 35,928 | 9055231 | p99 20 ms |
| When every read misses: disk reads a page; share of the disk's own rate | | 1.1 and 62%; later **1.6** and 53% | 0aef496; 1c9a7d7 | 1.5; 50% |
| The writer's CPU for a miss, [at a tenth of the size](scheduling-reads.md) | | **19 to 21 µs** | | 15 µs |
| Eight times the clients: 4,800 against 600 | | 100% of the peak; **73%** with UUID keys at a tenth of the size | 1c9a7d7 | 90% |
| Bytes written to disk for a payment, over the ten minutes† | | **4,112 and 4,063** | | 3,400 |
| Back to twice the usual p99 after a switchover; after a kill | | 2 s; 3 s | 1c9a7d7 | 3 s |
| Loading on twelve connections, rows a second | 3.4 million | 5.1 million; [2.3 to 3.0 million on four](loading.md) | 1c9a7d7 | 5 million |

[Blind writes](blind-writes.md) has the design, and what was known then of why the long runs fell behind.

## A new ledger, before and after that work
Four million riders, on the EPYC, alternating, for 8 to 12 s each. Cores withheld by the host are in brackets.

| Benchmark | 68709a9 | 9055231 |
|---|---|---|
| p99 in ms at 60,000 a second, with 15 replicas and 100,000 look-ups a second | 19.1 (2.4); 17.3 (2.1); 725 (8.1) | 11.8 (0.5); 11.3 (0.3); 338 (6.7) |
| The writer's CPU for a payment in those runs, µs | 100; 107; 92 | 116; 113; 100 |
| Flat out with 600 clients | 108,731 (0.9); 122,194 (0.2); 89,355 (2.3) | 115,236 (0.3); 117,547 (0.0); 112,766 (0.4) |
| Stock `pgbench` | 102,672 (0.7); 118,012 (0.1); 72,360 (2.8) | 103,887 (0.2); 106,555 (0.2); 94,140 (1.0) |
| As separate statements | 19,014 (0.4); 19,628 (0.2); 15,326 (1.7) | 18,450 (0.3); 19,670 (0.0); 18,401 (0.2) |

The rates are the same within the noise, and the writer uses up to 16% more CPU. The older commit lost more cores to the host, so
the better p99 is not a proven gain.

## Transactions of several statements
Single runs at 9055231 on the EPYC, unless a link gives others.

| Benchmark | Measured | Target |
|---|---|---|
| Separate statements, commutative balances, 1 ms added to each round trip | [Saturates at 55,000 to 62,000 a second](escrow.md). With 4 cores withheld it fell behind, at 46,554 | 60,000, with p99 near 22 ms |
| `assorted@orm-hot`, 32 clients; with early results | 1,528 and 3,990 a second, or **1.1 and 2.9 times** PostgreSQL's 1,395 | 2 and 5 times |
| SERIALIZABLE refunds, 256 clients | No request needed over 2 tries | 5 |
| One `UPDATE` of 40,000 rows, and its commit | 37 ms at the median | 60 ms |

[The stages of a commit](commit-stages.md) has the runs on separate machines, from 18 to 975 storage nodes.

## Later runs
The ledger and the machine are as above, and each cell is a single run. *Stolen* is how many of the 32 cores the host withheld, on average.

### 60,000 payments a second, with 20,000 look-ups
| Commit | Seconds | Payments/s | p99, ms | Look-ups' p99 | Misses; probes a payment | Bytes a payment | Stolen |
|---|---|---|---|---|---|---|---|
| b54a778 | 600 | **55,750**, behind from 450 s | | | | | |
| 9fd9e66f, with [filters](key-filters.md) | 600 | 60,017 | **24.8** | 3.9 | 0.055; 0.099 | 2,981 | Quiet |
| With [splitting ahead](splitting-ahead.md), and temporary counters | 370 | 60,005 | **4,500** | 25.7 | 0.013; 0.002 | | 6 to 7 for 40 s |
| 566fc79 | 600 | **59,136** | **35,652** | 39.2 | 0.010; 0.003 | 2,513 | 7.4, and 10 to 13 for half of the run |
| c51d073 | 100 | 60,000 | 17.2, and 7 to 41 in its windows of 10 s | 3.5 | 0.019; 0.002 | 2,933 | 0.6 |
| c51d073 | | We stopped a run of ten minutes after four, without a result | | | | | 15 |

In the run at 566fc79 the windows of 10 s had p99s of 7 to 10 ms before the host began to withhold cores. The backlog then grew while ten were
withheld, and shrank whenever few were. **So this machine cannot carry the load with a third of its cores taken away,** although only 13 were busy. That run's payments
agreed with those acknowledged, but its `check-recent.sql` was cut off by a time limit.

### The other benchmarks
| Benchmark | 43b1169 | Stolen | 566fc79 | Stolen |
|---|---|---|---|---|
| Loading on twelve connections, rows a second | 6.5 million | 0.1 | 5.7 million | 1.3 |
| Flat out with 1,500 clients | 145,084 a second, p99 16.9 ms | 0.3 | | |
| Flat out just after a run with everything cached | 113,782, or **79%** of 143,499 | 0.1 | 66,472, or 90% of 73,847 | 10.8 and 6.6 |
| 600, 1,200 and 4,800 clients | 93,261; 137,753; 187,519 | 0.1 | | |
| When every read misses: pages a second; disk reads a page; share of the disk's own rate | 36,523; **1.8**; **30%** | 0.0 | 30,189; 1.0; **48%** | 8.4 |
| Back to twice the usual p99 after a switchover; after a kill | 2 s; 3 s | 0.1 | Void: behind before the fault | 10.7 |
| UUID keys, 40,000 offered | 40,617 a second, p99 **831 ms** | 6.8 | | |
| UUID keys, eight times the clients | 96% of 32,228 | 2.3 | | |

With UUID keys the load took 411 s. [A run at a quarter of the size](storage-filters.md) kept only 61% with eight times the clients.

**PostgreSQL** at 4 of 6 copies ran once, on a tenth of the ledger with a tenth of the memory: 20,000 riders and 16 MB of buffers, since six full copies would not fit on the disk.
It loaded 441,170 rows a second, and made 1,053 payments a second with 128 clients, at a p99 of 1.6 s.

### Transactions of several statements, at 43b1169
| Benchmark | Ledgerline | PostgreSQL | Stolen |
|---|---|---|---|
| Commutative balances with 1 ms round trips: 60,000 offered; flat out | **41,998**; 45,617 a second | | 4.8; 3.4 |
| Separate statements on loopback | 16,143 a second | | 1.3 |
| `assorted@orm-hot@32`; with early results | 1,674; 5,051 a second, or **1.0 and 3.0 times** | 1,669 | 0.0 |
| `tpcc@32@128` | It did not finish loading in time. At af2e004 it made 10,646 to 11,991 a second, or **about twice** | 5,445 | 0.4 |

### Backup, at 566fc79
The ledger had 100,000 riders, and the archive was a folder on the same disk. The host withheld 10 to 12 cores, so all three runs fell behind, and say nothing of the archive's cost to the p99.
With the archive the cluster made 45,962 payments a second, and without it 35,505 and 28,489. The archive's lag was 0.5 s at the median and 1.1 s at most, for 10.7 MB and 20 puts a second.
A restore wrote 9.42 GB, for six copies, in 20.3 s, which is 39% of the disk's rate. The read-only node opened in 0.3 s.

### At c51d073
| Benchmark | Measured | Stolen |
|---|---|---|
| Loading on twelve connections | 6.8 million rows a second; 4.4 million in another run | 0.1; 9.2 |
| Back to twice the usual p99 after a switchover; after a kill | 2 s; 3 s | 0.0 |
| When every read misses | 76,713 pages a second, at 1.0 disk reads each: 75% of the disk's own rate | 0.0 |
| UUID keys at a quarter of the size, 40,000 offered for 30 s | 40,013 a second, p99 **43 ms** | 2.4 |
| Commutative balances with 1 ms round trips, 60,000 offered | **54,590 a second; it fell behind** | 1.8 |
| `tpcc@32@128`, with its consistency checks | 11,512 a second, or **2.1 times** the run of PostgreSQL above, whose client had half as many threads | 0.1 |

A new ledger of two million riders, with two replicas, ran alternately on both builds for 8 s at a time. At most 0.1 cores were stolen, except for 0.5 to 0.8 in the first runs of 68709a9.

| | 68709a9 | c51d073 |
|---|---|---|
| Flat out, payments a second | 114,971; 142,448; 135,371 | 134,839; 134,897; 134,382 |
| The writer's CPU for a payment then, µs | 80; 71; 77 | 84; 83; 85 |
| p99 in ms at 60,000 a second, with 100,000 look-ups | 14.7; 7.1; 6.8 | **30.0**; 8.9; 8.2 |
| The writer's CPU for a payment then, µs | 96; 83; 83 | **100; 104; 107** |

**So a new ledger has become dearer.** In the undisturbed pairs it is 1 to 5% slower flat out, and at a fixed rate its writer takes a quarter more CPU. We have not found
which change costs that. The removal of [naps](cpu-second-look.md), the clock page's record and the counting of splits under the order's lock are the suspects.
