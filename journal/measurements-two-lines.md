# The figures of the two lines, before they were merged

Release 0.1.0 (f064343c) had the fixes, and commit 75bfca7 the work on an aged ledger. These are the figures that each published.
The runs behind the older ones are in [a new ledger](measurements-new-ledger.md) and [an aged ledger](measurements-aged-ledger.md).

## What the mending of bugs cost
The figures in the later sections are from before the [bugs](bugs) were mended. The main job was then run on a new ledger of a
million riders, alternately before and after, on one AMD EPYC with 32 cores that ran nothing else. Each run took 12 s.

| `ledgerline bench` | Before (88c81b7) | After (8d594456) |
|---|---|---|
| `-c 600`: payments a second, flat out | 115,629; 109,537; 115,274 | 114,847; 114,426; 110,804 |
| `-c 600 -p 8 -R 60000`: p99 in ms | 13.8; 6.5; 6.3 | 6.5; 6.8; 6.7 |
| The same: p50 in ms | 3.6; 4.3; 4.1 | 4.3; 4.4; 4.4 |

The rate is the same within the runs' spread, and a typical wait is perhaps 0.3 ms longer. The aged ledger, other workloads and repair
were not measured again. Each bug's entry names what its fix costs in availability or in formats.

**Since then every read waits for a round trip,** so that no answer rests on a clock ([why](bugs/W31-clock-that-stands-still.md)).
The same comparison was made again with that and the later fixes, and with two replicas. No figure for reads in the later sections includes them.

| `ledgerline bench` | Before (88c81b7) | After (30f4dac9) |
|---|---|---|
| `-c 600`: payments a second, flat out | 108,770; 129,887; 126,169 | 121,822; 112,795; 118,354 |
| `-c 600 -p 8 -R 60000`: p99 in ms | 33.0; 5.8; 6.5 | 6.5; 21.5; 13.3 |
| The same: p50 in ms | 4.0; 3.3; 3.4 | 4.0; 4.3; 4.0 |
| `-c 64 --statements`: payments a second | 17,858; 17,496; 18,742 | 17,601; 17,548; 17,810 |
| 60,000 payments and `--lookup-rate 20000`: look-ups left unanswered | 0; 0; 0 | **13,323; 16,723; 11,774** |
| The same with `--lookup-rate 100000` | 0; 0; 0, at a p99 of 1.1 to 1.4 ms | **977,854; 973,467; 974,808** |

Payments are within the runs' spread. **Look-ups are not: beside that load, 120 connections that send one at a time now get about 19,000 a
second, where they got all of 100,000.** Each waits about 6 ms for its replica to catch up with the writer. Requests that wait together share a
round trip, so more connections or pipelining should raise the rate, but that was not measured.

It was made once more for the release, with `--check payments`, on a host that withheld up to three or four cores. Each round ran the four rows in turn on one new cluster.

| `ledgerline bench` | Before (88c81b7) | After (bb77c5e0) |
|---|---|---|
| `-c 600`: payments a second, flat out | 85,216; 83,483; 114,261 | 84,274; 99,152; 94,629 |
| `-c 600 -p 8 -R 60000`: p99 in ms | 19.8; 26.9; 19.1 | 42.2; 27.9; 21.5 |
| `-c 64 --statements`: payments a second | 9,991; 14,681; 16,147 | 11,730; 15,250; 14,192 |
| `-c 600 -p 8 -R 60000 --lookup-rate 100000`: look-ups a second | 100,078; 99,897; 99,875 | **13,587; 13,763; 13,796** |

The rates of payments are again within the runs' spread, which is too wide to show a cost of a tenth. The p99 was higher in each pair. Whether the further fall in look-ups
comes from the code or from the host was not found out.

The first two rows were repeated twice on later code, on a quiet host.

| `ledgerline bench` | Before (88c81b7) | After (fa07e496) |
|---|---|---|
| `-c 600`: payments a second, flat out | 103,944; 122,457; 128,291 | 117,738; 117,223; 124,480 |
| `-c 600 -p 8 -R 60000`: p99 in ms | 11.1; 11.5; 6.3 | **33.5**; 8.0; **16.5** |

The rate is within the runs' spread. The p99 was higher in two pairs of the three, and a whole round took 7% more CPU at the median.

| `ledgerline bench` | Before (88c81b7) | After (173db90f) |
|---|---|---|
| `-c 600`: payments a second, flat out | 106,885; 119,828; 124,477 | 108,692; 110,918; 112,283 |
| `-c 600 -p 8 -R 60000`: p99 in ms | 11.3; 9.1; 7.6 | **26.2; 20.2; 15.7** |
| The same: p99.9 in ms | 25; 28; 18 | **72; 104; 76** |

The median rate is 7% lower, though within the earlier runs' spread, and a round took 6% more CPU. **The p99 was about twice as high in every pair, and missed the
20 ms in two.** Which fix costs that was not found out.

| `ledgerline bench` | Before (88c81b7) | After (d630cbd2) |
|---|---|---|
| `-c 600`: payments a second, flat out | 109,769; 120,176; 106,770 | 106,687; 105,003; 102,796 |
| `-c 600 -p 8 -R 60000`: p99 in ms | 11.0; **26.8**; 7.7 | **26.5**; 7.3; **24.3** |
| The same: p99.9 in ms | 32; 78; 18 | 104; 12; 97 |

In this last comparison the rate was lower in every pair, by 4% at the median, and a round took 10% more CPU. The p99 missed the 20 ms in two runs, against one before.

## The aged ledger at 0.1.0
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

[Blind writes](blind-writes.md) has the design, and what is known of why the long runs fall behind. PostgreSQL has not
been measured on this ledger, nor has Ledgerline on 100 GB.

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

[The stages of a commit](commit-stages.md) has later runs on separate machines, from 18 to 975 storage nodes.

## Faults at 0.1.0
`scripts/faults.py`, at 60,000 payments a second, on twelve storage nodes and 4 to 7 GB. The commits, the
method and every run are in [failover](failover.md) and [repair](repair.md).

| | Measured | Target |
|---|---|---|
| Next commit after `kill -9`; a pause; a partition (median and worst of ten) | 0.88, 0.99 s; 1.91, 1.92 s; 1.90, 1.93 s | 1.5; 3; 3 |
| A switchover's pause | 0.14, 0.17 s; on another run 0.21, 0.25 s | 0.5 |
| With etcd, under 1 GB: `kill -9`; a partition; a switchover | 0.94, 1.03 s; 1.97, 1.99 s; 0.21, 0.23 s | 1.5; 3; 0.5 |
| Back to 90% of the rate | within 2 s | 5 |
| Lag on 15 replicas with 5,000 look-ups a second, p99 | 7.1, 8.0 ms | 20 |
| p99 against healthy: two slow disks | 1.03×; 1.15× | 1.25× |
| A zone dies; goes silent | 0.72×; 1.02×; no stall over 12 ms | 1.5×; 100 ms |
| A zone is rebuilt from nothing | 1.6×, 1.6×, 1.0× and **3.1×**; 0.9× in the one run since the budget was mended. 103 to 220 MB/s | 2× |
| Commits resume after a zone and a node; and the writer too | 4.0 s; 4.9 s, before the [wait for a silent database node](bugs/V2-old-metadata-opens-the-volume.md#the-ten-seconds) added about 11 s to the second, and to the first if the zone has a replica. By arithmetic **both then miss the target**; they were not measured again under this load. The promise checker, under its own, sees 13 to 14 s with the writer lost too | 10; 15 |

![A timeline through each fault](../docs/figures/faults.png)

## The summary at 75bfca7
| What | Where | Unit | Measured | Target | Commit |
|---|---|---|---|---|---|
| **The main job, on an aged ledger** | | | | | |
| Wait over ten minutes at 60,000 a second | One machine | p99, ms | **24.8** | 20 | 9fd9e66f |
| The same while the host withheld 7 cores on average | One machine | payments/s | **59,136; it fell behind** | 60,000 | 566fc79 |
| Wait over 100 s at that load | One machine | p99, ms | 17.2 | 20 | c51d073 |
| Wait of 20,000 look-ups a second, over the ten minutes | One machine | p99, ms | 3.9 | 10 | 9fd9e66f |
| Written to disk for a payment, over the ten minutes | One machine | bytes | 2,981 | 3,400 | 9fd9e66f |
| Flat out, against the same ledger all cached | One machine | % of 143,499/s | **79** | 80 | 43b1169 |
| Wait at 40,000 a second with a random UUID key, at a quarter of the size | One machine | p99, ms | **43** | 20 | c51d073 |
| Pages served when every read misses | One machine | % of the disk's rate | 75 | 50 | c51d073 |
| Loading on twelve connections | One machine | rows/s | 6.8 million | 5 million | c51d073 |
| Rate over 30 minutes on 100 GB, with 60,000 offered | 18 storage machines | payments/s | 59,999 | 60,000 | b653add |
| Wait there: the median 10 s of the first 17 minutes; of the last 3 | 18 storage machines | p99, ms | 19; **28** | 27 | b653add |
| **The main job, on a new ledger** | | | | | |
| Wait at 60,000 a second for ten minutes, with 15 replicas | One machine | p99, ms | 11.9 | 20 | 0874d2b |
| The same on a slower machine | One machine | p99, ms | **21.9** | 20 | 9713275 |
| Highest rate within 20 ms, with 15 replicas, in short runs | One machine | payments/s | **80,000** | 120,000 | c21e5d2 |
| Writer's CPU for a payment at 60,000 a second, three short runs | One machine | µs | **100 to 107** | 50 | c51d073 |
| Stock `pgbench` for 60 s | One machine | payments/s | 155,480 | 150,000 | c21e5d2 |
| Wait at 60,000 a second: pipelining; plain clients | 18 storage machines | p99, ms | **22 to 39; 37 to 56** | 20 | e7db54b, 5ac84f9 |
| The same | 75 storage machines | p99, ms | **37 to 38; 55 to 89** | 25 | e7db54b |
| The same, pipelining only | 1,000 storage nodes, 13 to a core | p99, ms | **174 to 354** | 100 | e7db54b, 5cf970b |
| **Transactions of several statements** | | | | | |
| Commutative balances and 1 ms round trips, with 60,000 offered | One machine | payments/s | **54,590; it fell behind** | 60,000 | c51d073 |
| Read and then update a hot row, against PostgreSQL | One machine | times its rate | **1.0** | 2 | 43b1169 |
| The same with early results | One machine | times its rate | **3.0** | 5 | 43b1169 |
| TPC-C from our own script, against PostgreSQL | One machine | times its rate | **2.1** | 5 | c51d073 |
| One `UPDATE` of 40,000 rows, and its commit | One machine | median, ms | 37 | 60 | 9055231 |
| **Faults, at 60,000 payments a second on a new ledger** | | | | | |
| Next commit after the writer is killed | One machine | worst of ten, s | 0.99 | 1.5 | c0c11ec |
| Next commit after the writer is cut off | One machine | worst of ten, s | 1.93 | 3 | c0c11ec |
| Pause in a planned switchover | One machine | worst of ten, s | 0.17 | 0.5 | c0c11ec |
| Wait with two slow disks | One machine | times the healthy p99 | 1.15 | 1.25 | 6608e6c |
| Next commit after a zone and a node are lost, with under 8 GB of data | One machine | s | 4.0 | 10 | c43e9be |
| The same on the aged ledger of 100 GB | 18 storage machines | s | **15.5** | 10 | b653add |
| **Backup, on an aged ledger of 5 GB, while the host withheld 10 cores** | | | | | |
| The archive's lag at 46,000 payments a second | One machine | worst, s | 1.1 | 5 | 566fc79 |
| Restore of six copies | One machine | % of the disk's rate | 39 | | 566fc79 |

A figure is of one run unless its row says otherwise, and one in bold misses its target. Only 60,000 a second at a p99 of 20 ms comes from [the brief](brief.md); the other
targets are goals that the project set itself.

## How to read it
- **A payment** is one call of Farepath's `pay_ride`, which writes seven rows. Each run's payments were compared with
  those that had been acknowledged.
- **p99** is the wait that the slowest 1% exceed. Load is offered at a fixed rate whatever the replies do, and a wait
  counts from when the request was due. A run *fell behind* if it served less than was offered. *Flat out*, each client
  sends its next payment as soon as the last is answered.
- **An aged ledger** has 200,000 riders with 600 past rides each, which is 10 GB of pages. The caches have 150 MB, and
  storage's files are dropped from the kernel's cache each second. **A new ledger** fits in the writer's cache.
- **One machine** is a virtual machine with 32 cores and one disk. It runs the clients and every node, with real fsync.
- **Storage machines** are virtual machines with one or two cores each, beside an 8-core writer. A round trip takes about 2 ms.
- **PostgreSQL** is version 15 with five standbys, of which any three must confirm a commit: four copies of six, like ours.

The hosts of these virtual machines withhold cores at times, which can move a p99 tenfold. So the journal lists the runs
one by one, the worse ones too.

## Running them, and the full records
| Subject | Command | Record |
|---|---|---|
| The aged ledger | `scripts/benchmark.py --rides 600 SCENARIO` | [Runs](measurements-aged-ledger.md), [blind writes](blind-writes.md), [UUID keys](storage-filters.md) |
| Other schemas beyond memory | `scripts/benchmark.py --riders 1000 --cache-mb 150 aged` | [Runs](foreseeing-keys.md) |
| A new ledger | `scripts/benchmark.py --replicas 15 --seconds 600 steady` | [Runs](measurements-new-ledger.md), [CPU for a payment](cpu-per-payment.md) |
| Other workloads, and PostgreSQL | `scripts/benchmark.py [--peer] SCENARIO` | [Runs](measurements-new-ledger.md#other-workloads), [round trips](round-trips.md) |
| Separate machines | `ledgerline bench --config cluster.toml --rate 60000` | [Runs](measurements-separate-machines.md), [100 GB](measurements-100-gb.md), [the stages of a commit](commit-stages.md) |
| Faults | `scripts/faults.py SCENARIO` | [Failover](failover.md), [repair](repair.md) |
| One crate alone | `make bench` | [The engine](engine-memory-latency.md), [shipping](fan-out.md#what-a-batch-costs-the-writer), [page reads](one-read-a-page.md) |

## At 4 TB
Failover copies nothing, so it should not grow with the volume. Two things do. After a zone and a
node, commits wait for a whole 10 GB segment to be copied. One of 10.7 GB
[stopped them](copying-by-pages.md) for 10.6 to 22.3 s, against a target of 10 s, and a small fleet has many to copy to each node. [P2 leaves no cheap cure](repair.md) but [a fleet sized for it](../docs/operate/sizing.md#sizing-the-storage-fleet).
And the pages in use will not fit the writer's cache. Inserts with rising keys need only the parents of their leaves
there, which by arithmetic are about a hundredth of the data. Any other access to a cold row is a read from storage, and one machine
served about 77,000 of those a second. [The runs on 100 GB](measurements-100-gb.md#what-it-implies-at-4-tb) are the largest so far.
