# The speed after shared rounds

**The question.** What do [shared rounds](ceiling-of-the-peak.md), [the work on reads](tracing-a-read.md) and [key ranges](key-ranges.md) gain together?

**The peak rose by 13% and TPC-C by 18%. The aged ledger, plain clients, the ORM and a kill gained nothing, and beside fifteen replicas payments' p99 rose from 10.6 to 14.2 ms.**
The targets of 600,000 payments a second, and of 5 ms for look-ups on those replicas, are missed. A concurrent index build that met payments took 29 s in place of 4.

## Method
*Before* is dc51cbb9, and *after* is f0c1281a, whose `scripts/final_round.py` ran these scenarios of `scripts/benchmark.py`. The machine and method are those of [the last comparison](speed-after-fresh-reads.md):
release builds in turn, three runs each, the later generator for both, and `--skip-check`. Each finished run's payments agreed with those acknowledged.
No run is left out. Waits are in ms. CPU is in µs for each payment or transaction, as the writer's/storage's/the replicas'. Bytes are storage's writes for each.

## An aged ledger, with the archive on
`--rides 600 --riders 100000 --cache-mb 75 --lookups 50000 --warmup 10 --seconds 20 --keep FOLDER steady`

| | Before | After |
|---|---|---|
| Payments a second | 60,021; 59,983; 59,998 | 59,944; 59,984; 60,053 |
| p99 | 10.5; 8.3; 10.6 | 7.8; 9.3; 10.8 |
| p99 of the worst 10 s | 12.2; 8.4; 12.0 | 8.0; 9.8; 11.6 |
| Look-ups a second | 49,963; 49,965; 49,941 | 49,995; 50,027; 49,999 |
| Their p99 | 4.5; 5.2; 5.9 | 4.8; 5.6; 6.3 |
| CPU | 124/71/68; 128/81/74; 129/88/75 | 126/76/75; 129/84/75; 128/87/77 |
| Bytes | 2,534; 2,786; 3,481 | 2,803; 3,093; 3,387 |
| The archive's lag, read once after the load | 0; 0; 0 | **852; 948; 864** |
| Cores withheld | 0.0; 0.1; 0.1 | 0.0; 0.0; 0.1 |

Both archived as much, within 3%. The difference in lag was not traced.

## Fifteen replicas
`--riders 10000000 --replicas 15 --cache-mb 2048 --warmup 5 --seconds 10 steady`

| | Before | After |
|---|---|---|
| Payments a second | 59,913; 60,086; 60,017 | 60,003; 60,074; 60,082 |
| p99 | 10.4; 10.6; 11.8 | **11.8; 14.2; 14.5** |
| Look-ups a second | 99,938; 99,912; 100,064 | 100,071; 100,155; 100,048 |
| Their p99 | 8.3; 11.5; 28.2 | 10.4; 10.0; 14.0 |
| CPU | 129/51/140; 130/50/142; 131/50/142 | 131/52/146; 131/54/148; 129/54/145 |
| Bytes | 2,678; 2,626; 2,697 | 2,530; 2,683; 2,678 |
| Cores withheld | 0.0; 0.0; 0.0 | 0.0; 0.1; 0.1 |

Payments were worse in every pair. We do not know which change did that.

## Forty million riders
Each round ran these in order, with `ledgerline bench --warmup 2 -T 5`. The first three had `-c 500 -p 16`, and the last `-c 3000`. The host withheld at most 0.3 cores.

| | Before | After |
|---|---|---|
| `-R 250000`: a second | 249,772; 250,162; 249,196 | 249,700; 250,220; 249,846 |
| p99 | 12.7; 14.5; 29.6 | 10.8; 15.4; 12.5 |
| CPU | 53/16/4; 54/15/4; 55/14/4 | 56/16/4; 59/16/4; 57/17/4 |
| Bytes | 1,872; 1,839; 1,743 | 1,885; 1,873; 1,956 |
| `-R 300000`: a second | 304,118; 305,913; 298,133 | 299,795; 300,319; 299,860 |
| p99 | 99.8; 139.3; 50.9 | **17.9; 25.7; 28.0** |
| CPU | 53/10/4; 52/9/4; 52/10/4 | 54/13/4; 58/12/4; 54/13/4 |
| Bytes | 1,621; 1,640; 1,756 | 1,688; 1,721; 1,696 |
| Flat out: a second | 317,593; 300,660; 288,842 | **363,080; 321,898; 340,615** |
| p99 | 39.2; 41.0; 44.0 | 37.1; 42.0; 38.9 |
| CPU | 47/17/3; 50/20/4; 51/20/4 | 47/15/3; 52/19/4; 49/17/3 |
| Bytes | 2,793; 3,041; 2,917 | 2,563; 2,840; 2,593 |
| `-R 150000`, plain: a second | 149,649; 149,957; 149,847 | 150,047; 150,036; 149,934 |
| p99 | 13.1; 12.7; 17.3 | 14.3; 16.6; 14.8 |
| CPU | 97/24/5; 99/24/5; 100/22/5 | 97/24/4; 99/23/5; 97/23/5 |
| Bytes | 1,851; 1,789; 1,681 | 1,808; 1,770; 1,777 |

## Other workloads, and a kill
`--riders 1000000 --clients 256 --lookups 5000 --seconds 5 assorted@orm tpcc@16@128 kill`, with at most 0.4 cores withheld. TPC-C's checks passed each time.

| | Before | After |
|---|---|---|
| `assorted@orm`, a second | 35,629; 35,435; 34,142 | 35,752; 36,999; 34,590 |
| p99 | 12.2; 12.0; 13.3 | 13.3; 11.7; 13.6 |
| TPC-C, transactions a second | 9,284; 8,969; 8,326 | **10,613; 10,780; 9,904** |
| CPU | 1,232/509/22; 1,271/524/24; 1,339/566/26 | 1,116/373/21; 1,129/391/27; 1,177/397/29 |
| A kill: the longest time without an answer | 112; 149; 111 | 145; 156; 125 |
| Payments' p99 | 573; 623; 565 | 569; 684; 635 |
| Look-ups' p99 | 72; 101; 66 | 94; 112; 72 |

That machine lacked `sysbench`, which ran on a second. **Its host withheld too many cores for the rates to be compared.** Time ran out before the last run.

| | Before | After |
|---|---|---|
| `sysbench`, a second | 5,421; 4,157; 3,371 | 3,783; 5,414 |
| Cores withheld | 1.4; 5.5; 7.7 | 6.8; 2.7 |

## Work split by key range
On the second machine, *after* alone ran `scripts/benchmark_ranges.py --rides 100 --cache-mb 75 --rate 60000 scan-alone scan concurrently verify`, with the script's `-c 64 -j 2` changed to `-c 1000`.
The table had 10 million rows in 305 MB, and storage's files were in the kernel's cache. The host withheld 1.2, 0.1 and 0.2 cores on average. Our limit on time ended the third run during its second index build.

| | Seconds, alone | Beside 60,000 payments a second, at most | Payments' p99 |
|---|---|---|---|
| Nothing | | | 10.9; 7.5; 7.9 |
| A scan without workers | 2.13; 2.13; 1.95 | | |
| A scan | 0.34; 0.31; 0.34 | 1.14; 0.79; 0.96 | 13.8; 8.8; 10.4 |
| `CREATE INDEX CONCURRENTLY` | 3.97; 3.38; 4.21 | **29.1; 29.8** | **24.4**; 8.4 |
| Nothing, again | | | 17.4; 8.2 |
| `verify`, with that index | 2.06; 1.67; 1.75 | 6.43; 4.25 | **22.7**; 10.0 |

**The payments lasted only 6 s of that build's 29,** which include dropping the earlier index. Mending the rows that changed meanwhile is the suspect, but no profile was taken.
So these runs do not show how long a build takes under payments that never stop, or their p99 in its later steps.
