# Fourteen minutes on an aged ledger

**The question.** [The last measurements](speed-after-shared-rounds.md) lasted 20 s at most. Does the main job hold for 14 minutes, and does anything get worse with age?

**It kept up, and waits did not grow with age, but it missed all three targets for waits.** CPU, bytes written and merges were level. Layers, disk reads and storage's memory were still rising at the end.

| | Measured | Target |
|---|---|---|
| 60,000 a second for 840 s: p99 | **12.6 ms** | 10 |
| p99.9 | **58.1 ms** | 50 |
| p99 of the worst ten seconds | **93.7 ms** | 20 |
| With random UUID keys | **Fell behind,** at 43,754 a second, with 3.5 cores withheld | 60,000 within 20 ms |
| The aged ledger's highest rate within 20 ms | **130,000** pipelined; **80,000** plain | 200,000 |
| A new ledger's, from plain clients | **150,000** | 250,000 |
| 60,000 a second beside eight busy loops: p99 | 18.7 ms | 20 |

## Method
A release build of 5b65294a ran each **once,** on the machine of [the manual](../docs/performance.md#method), with `--skip-check`. Each run's payments agreed with those acknowledged. No run is left out.
The driver, long_run.py in 53239039, calls `scripts/benchmark.py` and samples every node each ten seconds. It loads an aged ledger, turns on an archive on the same disk, waits for the first backup, and stops the cluster.
So the load begins on empty caches. The ledger has half the script's default size, with half its cache. Waits are in ms, and CPU is in µs for each payment, as the writer's/storage's/the replicas'.

## The long run
`--rides 600 --riders 100000 --cache-mb 75 --lookups 50000 --warmup 10 --seconds 840 --stages --keep FOLDER steady`

It made 50,395,976 payments, with a median of 5.2 and a longest wait of 150. None was refused. Look-ups ran at 49,999 a second, with a p99 of 6.9.
Memory, merges and bytes are summed over the nine storage nodes. Misses are the writer's. Misses and bytes are for each payment.

| Minute | p99 of each 10 s | CPU | Writer, MB | Storage, MB | Merges | Layers a segment | Misses | Disk reads a second | Bytes | Layers, GB | Cores withheld |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 93.7; 90.6; 10.7; 10.9; 13.2; 12.3 | 136/83/81 | 711 | 6,466 | 1,372 | 6.9 | 0.020 | 4,889 | 2,877 | 13.1 | 0.28 |
| 2 | 12.4; 16.1; 13.2; 10.1; 9.5; 11.8 | 136/88/82 | 711 | 7,567 | 1,612 | 7.5 | 0.014 | 5,466 | 2,981 | 15.5 | 0.12 |
| 3 | 11.0; 8.9; 10.8; 8.6; 8.3; 8.8 | 133/83/81 | 711 | 8,362 | 1,581 | 7.8 | 0.005 | 4,504 | 2,574 | 16.8 | 0.06 |
| 4 | 9.6; 8.3; 8.8; 12.0; 7.8; 7.8 | 130/82/79 | 711 | 8,806 | 1,577 | 8.2 | 0.005 | 4,607 | 2,617 | 18.0 | 0.02 |
| 5 | 8.4; 9.0; 8.1; 8.8; 8.7; 7.8 | 131/82/80 | 711 | 9,014 | 1,466 | 8.8 | 0.006 | 4,643 | 2,517 | 19.4 | 0.02 |
| 6 | 9.3; 8.3; 9.0; 8.0; 10.6; 10.6 | 131/84/80 | 711 | 9,098 | 1,396 | 9.6 | 0.005 | 4,729 | 2,704 | 20.6 | 0.02 |
| 7 | 9.9; 10.3; 11.8; 9.2; 9.5; 8.1 | 131/82/80 | 711 | 9,240 | 1,582 | 10.2 | 0.005 | 5,211 | 2,475 | 22.0 | 0.02 |
| 8 | 8.4; 8.7; 10.7; 8.3; 7.9; 10.2 | 131/82/80 | 711 | 9,363 | 1,446 | 11.0 | 0.005 | 5,231 | 2,497 | 23.4 | 0.02 |
| 9 | 8.5; 8.6; 9.4; 13.2; 8.5; 8.5 | 130/85/80 | 710 | 9,467 | 1,516 | 11.6 | 0.005 | 5,504 | 2,701 | 24.7 | 0.02 |
| 10 | 10.3; 8.9; 8.1; 9.2; 8.0; 8.3 | 130/84/80 | 710 | 9,635 | 1,670 | 11.9 | 0.005 | 5,952 | 2,635 | 26.3 | 0.02 |
| 11 | 9.0; 8.4; 8.0; 9.5; 8.3; 9.6 | 129/84/77 | 710 | 9,758 | 1,310 | 12.9 | 0.006 | 5,855 | 2,620 | 27.4 | 0.02 |
| 12 | 10.1; 10.4; 7.6; 7.9; 8.7; 7.9 | 128/85/76 | 709 | 9,812 | 1,469 | 13.7 | 0.006 | 6,257 | 2,712 | 28.9 | 0.01 |
| 13 | 8.1; 10.0; 8.3; 18.7; 15.2; 20.0 | 130/92/78 | 710 | 9,941 | 1,668 | 13.8 | 0.006 | 6,671 | 3,067 | 30.5 | 0.69 |
| 14 | 10.0; 8.1; 10.8; 7.9; 8.6; 10.6 | 126/83/75 | 710 | 10,007 | 1,420 | 14.5 | 0.006 | 6,320 | 2,486 | 31.9 | 0.03 |

**The worst waits came at the start.** Every second with a p99 above 50 lay in the first 13. In the first minute the writer missed four times as often as later, and the host withheld 1.0 and 0.4 cores in the two bad periods.
Empty caches are the suspect, but this run cannot tell them from the host. Nor can it explain minute 13, in which the archive wrote 116 bases, against 33 at most before, while the host withheld 0.8 to 1.9 cores for 30 s.

**What had not levelled off.** The layers in a segment doubled as the data grew 2.6 times, and `storage_long_merges` stayed at zero. Storage's memory still rose by about 100 MB a minute.
Its cached filters grew from 3 to 59 MB, and its cached indexes from 26 to 63. The writer's probes rose from 0.001 to 0.005 for each payment, and the replicas' misses from 2,200 to 2,700 a second.
From minute 3 to minute 14, serving a page went from 1.7 to 2.1 blocks, and from 0.35 to 0.40 ms. Only a longer run can show where these stop.

A commit's mean stages were 0.06 for execution, 0.86 for batching, 0.66 for planning, 0.68 for shipping and 1.13 for the quorum. An fsync took 0.66.

## Random UUID keys
`--rides 600 --riders 50000 --cache-mb 75 --lookups 50000 --uuid-keys --warmup 10 --seconds 20 --stages --keep FOLDER steady`

It made 43,754 of the 60,000 a second, so the p99 reached 8.8 s, and the look-ups' 85 ms. **The host withheld 3.5 cores, so this does not show the product's limit.**
A payment took 198/133/104 of CPU, 6,167 bytes, 0.216 misses and 0.544 probes, of which a filter answered 95%. Execution took 3.37 ms, the quorum 5.35 and an fsync 2.90.

## Rates
The aged runs followed the long one on its ledger, after a restart, with 50,000 look-ups a second and `--warmup 4 --seconds 7`. They had 2,500 plain clients, or `-c 500 -p 16`.
The new ledger had 40 million riders, `-c 3000`, no look-ups, and `--warmup 2 --seconds 5`. The rows are in the order in which they ran. The host withheld at most 0.3 cores.

| Ledger | Offered | Made | p99 | p99.9 | Look-ups' p99 | CPU | Bytes |
|---|---|---|---|---|---|---|---|
| Aged | 80,000 | 79,790 | 18.9 | 25.0 | 11.1 | 118/76/58 | 2,962 |
| Aged | 60,000, `busy-cores@8` | 59,775 | 18.7 | 25.1 | 10.2 | 110/68/68 | 2,212 |
| Aged | 100,000 | 100,103 | 24.1 | 31.0 | 11.9 | 110/54/44 | 2,638 |
| Aged | 130,000, pipelined | 129,804 | 17.9 | 23.7 | 10.3 | 77/51/37 | 2,817 |
| Aged | 120,000 | **112,197** | 528 | 569 | 27.4 | 102/53/38 | 3,878 |
| Aged | 160,000, pipelined | 159,810 | 69.1 | 88.6 | 84.5 | 70/46/27 | 3,555 |
| New | 170,000 | 169,724 | 23.8 | 31.4 | | 93/19/4 | 2,139 |
| New | 150,000 | 149,760 | 16.1 | 22.9 | | 98/25/4 | 1,834 |
| New | 190,000 | 189,628 | 25.5 | 31.2 | | 86/16/4 | 1,690 |
| New | 210,000 | **176,118** | 1,245 | 1,278 | | 85/33/4 | 3,771 |
