# The speed after fresh reads

**The question.** What do [fresh reads](fresh-reads.md), [the quicker failover](quick-failover.md) and the work on [the loops](writer-loops.md), [the applier](applier-at-the-peak.md) and [storage](storage-cpu.md) gain together?

**Reads and failover gained, and payments did not.** Fifteen replicas serve twice the look-ups, `sysbench` is 1.7 times as fast and `assorted@orm` 1.4 times, and commits resume 0.15 s after a kill in place of 1.03.
The peak and its CPU are unchanged. Beside the look-ups, payments cost more CPU than before, and with fifteen replicas their p99 rose from 7.3 to 10.8 ms. One run there fell behind.
The targets of 5 ms for those look-ups and of 600,000 payments a second are missed.

## Method
*Before* is ac4ec485, and *after* is 80094d8d. The latter has `scripts/final_round.py`, which ran the scenarios of `scripts/benchmark.py` below in that order.
Both were release builds with TLS and real fsync. They took turns, three runs each, on one virtual machine with 32 AMD EPYC cores, 128 GB and one disk, which ran nothing else. No run is left out.

The load generator became cheaper too, so **the later generator drove both** (`--bench-binary`). Each run of it compared its payments with those acknowledged, and all agreed.
The final check of the whole ledger was left out (`--skip-check`). Runs are listed in order. Waits are in ms, and CPU in µs for each payment or transaction, with that of any look-ups beside it.

## Fifteen replicas
`--riders 10000000 --replicas 15 --cache-mb 2048 --warmup 5 --seconds 10 steady` offers 60,000 payments a second, and 100,000 look-ups on 450 connections.

| | Before | After |
|---|---|---|
| Cores withheld | 1.8; 0.0; 0.0 | 0.0; 0.0; 2.8 |
| Cores busy | 18; 17; 17 | 23; 23; 20 |
| Look-ups a second | 42,405; 48,424; 48,595 | 99,992; 100,172; **77,990** |
| Their median | 5,341; 5,014; 5,014 | 4.3; 4.5; 1,810 |
| Their p99 | 8,454; 7,701; 7,701 | 15.5; 11.5; **3,064** |
| Payments a second | 60,221; 59,994; 60,041 | 60,182; 60,077; 60,049 |
| Their p99 | 12.7; 7.3; 7.3 | 10.8; 10.7; **22.3** |
| Replicas' lag, p99 | 20.7; 13.6; 13.3 | 7.3; 8.0; 12.4 |
| The writer's CPU | 123; 112; 110 | 129; 131; 126 |
| Storage's | 42; 42; 42 | 51; 51; 45 |
| The replicas' | 100; 98; 96 | 141; 144; 131 |

A connection has one look-up in flight, so 450 of them make 100,000 a second only while each takes under 4.5 ms. The medians suggest that there is little to spare.
We did not separate how much of the payments' loss comes from serving twice the look-ups on the same cores.

## An aged ledger, with the archive on
`--rides 600 --riders 100000 --cache-mb 75 --lookups 50000 --warmup 12 --seconds 30 --keep FOLDER steady`. **This is half the usual ledger, with half the usual caches,** so that two would fit on the disk.
Each ledger was loaded, given an archive in a folder on the same disk, and backed up whole before its first run. Each run restarted and continued its commit's ledger, and archived 467 to 913 MB.

| | Before | After |
|---|---|---|
| Cores withheld | 1.2; 0.0; 0.0 | 0.2; 0.1; 0.4 |
| Cores busy | 16; 16; 15 | 20; 20; 20 |
| Payments a second | 59,931; 59,986; 59,995 | 60,051; 59,938; 60,001 |
| Their p99 | 16.5; 9.0; 8.6 | 11.6; 9.0; 12.8 |
| p99 of the worst 10 s | 19.5; 9.4; 9.2 | 15.6; 9.3; 14.7 |
| p99.9 | 31.6; 11.0; 11.3 | 21.8; 11.7; 22.9 |
| Look-ups a second, of 50,000 | 33,769; 38,303; 39,197 | 49,985; 49,976; 50,022 |
| Their p99 | 12,976; 9,568; 9,241 | 5.8; 5.6; 7.0 |
| The writer's CPU | 127; 109; 110 | 131; 131; 133 |
| Storage's | 65; 71; 64 | 79; 88; 83 |
| The replicas' | 44; 45; 45 | 74; 74; 80 |
| Bytes written for a payment | 2,661; 3,300; 2,526 | 2,682; 3,313; 2,547 |
| Misses a payment | 0.018; 0.021; 0.009 | 0.018; 0.022; 0.009 |

The writer and storage each spend some 20 µs more. More frequent confirmations are the suspect, but no profile was taken. Thirty seconds say little about rare bad windows: [a run of 190 s](storage-cpu.md) had one of 36 ms.

## A new ledger, pipelined
Each round loaded 40 million riders, with two replicas, and ran `ledgerline bench -c 500 -p 16 --warmup 2 -T 6`, first with `-R 250000` and then flat out.

| | Before | After |
|---|---|---|
| At 250,000 a second, which each run made: p99 | 40.7; 18.3; 20.0 | 14.8; 38.9; 22.8 |
| The median | 14.0; 8.6; 9.1 | 7.2; 8.2; 10.2 |
| The writer's CPU | 57; 55; 55 | 54; 56; 57 |
| Cores withheld | 1.6; 0.1; 0.1 | 0.0; 0.0; 0.2 |
| Flat out: a second | 304,319; 305,557; 306,672 | 309,461; 306,173; 281,758 |
| p99 | 39.9; 39.4; 38.9 | 39.7; 39.2; 42.5 |
| The writer's CPU | 52; 51; 51 | 50; 49; 53 |
| Storage's | 11; 10; 10 | 11; 11; 11 |
| Bytes written for a payment | 1,961; 1,784; 1,882 | 1,948; 1,898; 1,874 |
| Cores withheld | 0.1; 0.0; 0.0 | 0.0; 0.0; 0.0 |

**The few microseconds that the loops and the applier gained in their own races do not show here.** The rise from [the 290,000 measured earlier](merged-speed.md) is the generator's or the machine's.

## Other workloads, and a kill
`--riders 1000000 --clients 256 --lookups 5000 --seconds 5 sysbench assorted@orm kill`. The first two count 8 s each. The host withheld at most 0.1 cores, except for 0.7 and 0.3 in the last `assorted@orm` and `kill` of *before*.

| | Before | After |
|---|---|---|
| `sysbench`, a second | 3,745; 3,713; 3,749 | 6,202; 6,559; 6,008 |
| `assorted@orm`, a second | 24,734; 24,479; 22,142 | 33,801; 35,341; 32,448 |
| Its p99 | 16.4; 15.8; 18.7 | 12.9; 12.5; 13.7 |
| A kill at 60,000 payments a second: the longest time without an answer | 925; 1,029; 1,098 | 145; 136; 150 |
| Payments' p99 over those 5 s | 1,393; 1,319; 1,393 | 639; 639; 684 |
| Their p99.9 | 1,458; 1,368; 1,434 | 664; 668; 705 |
| Look-ups' p99 | 856; 823; 848 | 92; 82; 59 |

Both workloads are still below the 8,805 and 38,289 of 88c81b7, which confirmed no reads.
After a kill, the slowest payments wait half a second longer than the first commit does. All 1,000 clients must find the writer and log in again, which is the likely reason. That was not traced.
