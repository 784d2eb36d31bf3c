# Measurements of a new ledger

This entry is a record of runs, and not a decision. It has the earliest runs, the worse ones too, on a ledger that
began empty. [Performance](../docs/performance.md) has the current figures. Where a cell has several figures they are
separate runs, in order.

All figures are of 2027-01-01, from release builds on 32-core AMD EPYC virtual machines with 128 GB
and one virtual disk, which all storage nodes share: *A*, and several rented ones, *B*, which were slower
and whose hosts withheld up to a fifth of their cores (*stolen*). Unless a row says otherwise: commit
`0874d2b`, 40 million riders, 400 groups, nine storage nodes, TLS on, real fsync, new keys in each run,
and each run's payments compared with those acknowledged.

## The main job
`scripts/benchmark.py --replicas 15 --seconds 600 steady`, one run on each. B's was at `9713275` and used
`steady-wide`, which has 2,500 connections in place of 1,000.

| | A | B | Target |
|---|---|---|---|
| Payments a second, open loop; none refused | 60,007 | 60,005 | 60,000 |
| p50; p99; p99.9, ms | 4.0; 11.9; 19.7 | 6.0; **21.9**; 36.4 | p99 20; p99.9 50 |
| p99 of the worst 10 s | 18.2 | 47.9 | |
| p99 of 100,000 look-ups a second; none refused | 2.5 | 4.7 | 5 |
| Replica lag, p99 | 8.9 | 13.1 | 20 |
| CPU for a payment, µs: the writer | **83** | **102** | 50 |
| All six copies | 41 | 43 | 50 |
| Fifteen replicas, look-ups included | 115 | 130 | |
| Cores busy; stolen | 17; 0.9 | 20; 0.7 | |
| The largest storage node, MB; level from the fourth minute | 440 | 399 | 1,024 |
| Writer; largest replica, MB, growing with the data in caches of 8 GB | 5,533; 5,656 | 5,534; 5,629 | cache + 1 GB |
| Bytes written to disk for a payment, whose log is 170 bytes a copy | 3,447 | 3,365 | |
| `check.sql` over 36 million payments | three zeros | three zeros | |

![p99 over ten minutes](../docs/figures/ten-minutes.png)

**The worse runs.** At `25e1e58` with 1,000 connections, a B whose host withheld five or six cores for
three minutes fell to about 45,000 a second, and was 45 s behind before it caught up. At `23f38ff` a B
had a p99 of 78 ms, and at `22fb9b8` one run had 116.

**More load,** on A for 15 s each (`steady-wide@RATE`): 80,000 a second had a p99 of 13.5 ms, and 100,000
had 26.2. On B, 80,000 had 348, 811 and 1,147.

**The bottleneck** is the wait for a core at each of a payment's dozen hand-overs between threads. The
writer's profile is flat: 30% is the kernel's, and much of the rest is waiting for cold memory. What was
tried: [short of cores](short-of-cores.md), [prefetching keys](prefetching-keys.md),
[fifteen replicas](fifteen-replicas.md), [the commit path](commit-path.md),
[closing a batch](closing-a-batch.md).

## Against the baseline, and beside PostgreSQL
Three runs each on one B, alternating with [`af5ceec`](baseline.md), in the order run. Its host
withheld 3 to 7 cores in the runs with 15 replicas, and up to 8.5 in the others. Each commit used its own
`bench`; the newer has fewer threads. The peer is PostgreSQL 15 with five standbys and `ANY 3 (*)`
(`benchmark.py --peer`), with 4 million riders and 64 clients.

| `--replicas 15 --seconds 15` | Baseline | Now |
|---|---|---|
| `steady`: payments/s | 19,407; 19,772; 20,111 | 59,814; 59,856; 60,692 |
| p99, ms | 12,780; 12,517; 12,452 | **725; 107; 175** |
| Look-up p99, ms | 3,342; 2,834; 2,277 | **10.3; 8.3; 7.5** |
| `steady-wide`: p99, ms | | **33; 61; 43** |

| `--clients 1200`, two replicas, 5 to 7 s | Baseline | Now | Peer | Now, on A | Target |
|---|---|---|---|---|---|
| Stock `pgbench` | 74,366; 95,315; 89,359 | **106,786; 111,674; 66,817** | 1,895; 2,338; 2,555 | 185,753; 181,443; 188,468. The peer: 2,062 | 150,000, and 30× |
| `flat` | | | | 190,986, at 61 µs in the writer | |
| `hot-one` | | 118,037; 129,234; 134,883 | | 154,347, or 81% | 70% |
| `hot-none` | | 136,210; 142,641; 166,533 | 6,486; 9,181; 11,253 | | 4× |
| `one-client`: p50, ms | | 1.3; 1.2; 1.6 | 1.5; 1.5; 1.5 | | no worse |

`pgbench` spends over half of so short a run on its logins, and leaves that out of its rate. Three runs of
30 s on A, minutes later, **missed the target**: 100,332, 120,440 and 132,979, at 66 to 70 µs in the writer. Its host
then withheld 4.9, 2.9 and 2.5 cores, against 0.1 in the short runs; length and host were not told apart.
On B its gain over the baseline is within the noise, and its worst run is 26× the peer. The
peer's `hot-none` was 14,953 on a quieter machine.

![Wait against offered load](../docs/figures/offered-load.png)

That is `open@RATE` at `22fb9b8`, with 4 million riders, two replicas and no look-ups.

## Small caches, overload and work on the side
`scripts/benchmark.py SCENARIO`, at `defdadf` or just after: two replicas, 4 million riders, and single runs
of 5 to 12 s unless said. Some other work was on the machine in each.

| Scenario | Measured | Target |
|---|---|---|
| `small-cache@4`, 40 million riders: the cache is a quarter of the data | 86,415 a second, 61% of the cached rate | 50% |
| The same with `--clients 2000` | 77,102 and 77,383: **30%** of 261,017, and **44%** of 177,176 | 50% |
| `overload@700000`, where `pipelined` made 274,359 | 266,315 a second, the rest refused; p99 639 ms | the peak rate |
| `crowd` after that, `--cache-mb 1024`: 5,000 paying and 5,000 reading connections | writer 1,417 MB, replica 944 MB, storage node 491 MB; p99 5.5 ms | 2,048; 1,024 |
| The same two with `--cache-mb 100` (`quick` build, 10 million riders, lower rates) | writer 970 MB, replica 384 MB | 1,124 |
| `disk`, 50 s: 35 million changes to 92 MB of rows, with journals of 32 MB | 101 to 137 MB a copy, or 1.5× at most | 2.5× |
| `beside-load`: p99 at 60,000 a second, alone and beside | 3.9 and 7.6 ms | within 2× |
| `beside-index` | 3.1 and 6.5 ms: **2.1×** | within 2× |
| `beside-report` (`check.sql` on the writer) | 4.2 and 3.0 ms | within 2× |

With a small cache the rate is bound by CPU, so more clients raise only the cached rate. The figures
rest on packing cold pages, which does nothing for wide, unlike rows; nor
do such rows shrink on disk. [Page misses](page-misses.md) has the costs and the designs tried.

## Other workloads
`scripts/benchmark.py [--peer] SCENARIO`, near commit `5400b05`: one run of 4 to 6 s each, on one machine.
Ours have 256 clients (`statements` 600, sysbench 128). The peer's figure is its best of two or three
counts from 32 to 256; those marked † are from an earlier run on another machine of the kind.

| Scenario | Ledgerline | Peer | Ratio | Target |
|---|---|---|---|---|
| `statements`: Farepath without its procedure | 27,064/s | 2,194† | 12× | 3× |
| `statements-hot-none` | 79,702 | 10,833† | 7.4× | 3× |
| `tpcb` | 38,367 | 8,632† | 4.4× | 3× |
| `sysbench` | 15,624 | 11,653 | **1.3×** | 3× |
| `assorted@wallet`: uuid and text keys, foreign keys, `numeric`, `jsonb`, triggers, hot payees | 59,305 | 2,833 | 21× | |
| `assorted@legs`: a procedure over arrays of legs, hot fee accounts | 70,563 | 1,396 | 51× | |
| `assorted@serializable` | 83,024 | 16,228 | 5.1× | |
| `assorted@orm`: `FOR UPDATE`, `RETURNING`, seven round trips | 55,396 | 12,306 | 4.5× | |
| `assorted@orm-hot` | 2,429 | 1,590 | 1.5× | |
| `assorted@history`: an account's last 20 transfers, read only | 268,352 | 180,267 | 1.5× | |

**sysbench misses its target.** It is twenty round trips for one commit, and its own client takes more of
the machine than the writer does. `orm-hot` reads a hot row before it writes, so each holder waits for the
last one's commit to be durable. See [other workloads](other-workloads.md).

`check.sql` over 10 million payments and 4 million riders took 26 s, in a `quick` build on a busy machine.
One PostgreSQL server with the peer's memory settings took 56 s, on a nearly quiet one.

## Larger fleets
At `22fb9b8`, with 4 million riders.
`--storage-nodes N --up="--journal-mb 32" pipelined`, flat out, one run each, **all on one machine**,
so the fall in rate is that machine running out of cores. Relays are used from 25 nodes up.

| Nodes | Payments/s | Writer's CPU for each | All storage nodes' |
|---|---|---|---|
| 12 | 240,691 | 46 µs | 20 µs |
| 48 | 142,787 | 49 µs | 35 µs |
| 99 | 112,021 | 57 µs | 69 µs |
| 300 | 43,845 | 53 µs | 355 µs |

![Rate against nodes](../docs/figures/fleet-size.png)

999 nodes have run on one machine, at 10,000 payments a second and through a failover
([fan-out](fan-out.md)).

## Separate machines
**Met only in part.** Twelve storage nodes take 60,000 payments a second within 20 ms from pipelining
clients, while the writer's host is quiet. **The 30-minute run, look-ups, and the runs and faults on 100,
300 and 1,000 machines have not been made:** we could not get the machines.

The machines were virtual: an 8-core writer, an 8-core client with one etcd member, and one core for each
of 15 replicas and 12 storage nodes. Their hosts have other tenants, and their processors differ by up to
a factor of two. Traffic goes through a tunnel, with one thread on each machine and a round trip of
about 2 ms. Set up as in [the guide](../docs/operate/deploy.md), with TLS, the load is

    ledgerline bench --config cluster.toml --riders 4000000 --rate 60000 --clients 250 --pipeline 8

and `--clients 1500` for plain clients. These are the runs at `23f38ff`, in order, over nine minutes; all
took 6 to 8 s but the one marked. Every acknowledged payment was found. *Stolen* is how many of the
writer's eight cores its host withheld, and *tunnel* how busy that thread was on the writer.

| Clients | Differences | Payments/s | p50; p99, ms | Writer's CPU for each | Stolen | Tunnel |
|---|---|---|---|---|---|---|
| pipelining | | 60,084 | 9.5; **18.3** | 49 µs | 0.13 | 74% |
| pipelining | 32 clients, 128 calls each | 59,928 | 9.2; **17.3** | 47 µs | 0.16 | 69% |
| plain | | **56,081** | fell behind | 63 µs | 0.34 | 92% |
| pipelining | two replicas* | 60,082 | 16.5; 36.1 | 47 µs | 1.29 | 62% |
| plain | two replicas* | **46,634** | fell behind | 50 µs | 1.44 | 58% |
| pipelining | two replicas* | 59,818 | 15.4; 39.2 | 47 µs | 1.00 | 60% |
| plain | two replicas* | 60,166 | 20.6; 66.6 | 58 µs | 0.39 | 83% |
| pipelining | 84 s, [trying settings](closing-a-batch.md) and busy idling | 60,048 | 18.3; 102 | 47 µs | 0.95 | 65% |
| pipelining | no TLS | 59,887 | 15.2; 42.8 | 44 µs | 1.25 | 67% |
| pipelining | relays | 59,953 | 18.3; 34.3 | 47 µs | 1.18 | 67% |

\* And CUBIC in place of BBR.

![p99 against time stolen from the writer](../docs/figures/stolen.png)

**Two bottlenecks.** With pipelining clients the tail follows the time stolen from the writer, and no
setting of ours moved it. Keeping its idle cores spinning made it worse: 53 ms against 37. That may also
be why nine nodes once gave 38 and 40 ms at `22fb9b8`, where twelve had given 17 and 22
([baseline](baseline.md)); stolen time was not recorded then. With plain clients the limit is
the tunnel: a packet each way for every payment, on top of 206 MB/s, three quarters of it for replicas.
Replicas now [pass the feed on](sharing-the-feed.md), which has not been timed on these machines.

**Relays** halved the writer's messages at twelve nodes, and added about 2.5 ms to a batch. Killing both
relays of a zone at full load stalled nothing: that second had a p99 of 37 ms, and its neighbours 34 and 38. [Fan-out](fan-out.md) has that, and what
a batch costs the writer at up to 999 nodes.

## Faults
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
| Commits resume after a zone and a node; and the writer too | 4.0 s; 4.9 s | 10; 15 |

![A timeline through each fault](../docs/figures/faults.png)
