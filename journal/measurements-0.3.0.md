# Measurements of 0.3.0

**Question.** How fast is the release, beside 24123688, the first baseline and PostgreSQL 18?

**Answer.** With pipelined clients it makes 509,000 payments a second for five seconds. That is 1.4 times 24123688, 4.2 times the baseline and 219 times PostgreSQL.
**It misses 650,000 flat out, and a p99 of 20 ms at 500,000 and at 200,000 from plain clients.** An ORM's transactions gained nothing. One client is a quarter slower than on the baseline, and PostgreSQL reads twice as fast at 64 clients.
Over 30 s the peak is 464,000. An aged ledger holds 60,000 a second with rising keys, and **falls behind at 37,000 with random ones.** Look-ups on fifteen replicas miss their aims.

## Method
The release is 31a96275. *Before* is 24123688, a build between 0.2.0 and the work on grouped calls, and [the baseline](baseline.md) is af5ceec. All are plain release builds with TLS, six storage nodes and two replicas.
PostgreSQL is conda-forge's 18.6, with five standbys and `ANY 3 (*)`, and without TLS (`scripts/peer.sh`). The release's `bench` drove all four.

The machine was a virtual one with 32 AMD EPYC cores, 128 GB and one disk, and ran nothing else. All files were on that disk, with real fsync, unless a row says otherwise.
The systems took turns, in three rounds, and **no run is left out.** Each run's payments agreed with those acknowledged. The check of the whole ledger was skipped, or did not finish.

    scripts/benchmark.py --binary BUILD --bench-binary RELEASE --riders 2000000 --storage-nodes 6 --rate 60000 --clients 2500 \
        --warmup 2 --seconds 5 --skip-check SCENARIO

Each scenario had a new ledger, so that it stayed within [the disk's fast state](the-peak-and-the-disk.md). The exceptions are `open` after `one-client`, and `orm` after `legs`. PostgreSQL ran its rows on one ledger, which grew by some 110,000 payments.

## Four systems
Cells give the three rounds in order. Brackets hold the cores that the host withheld, where that was over 0.1.

| Load | 0.3.0 | Before | Baseline | PostgreSQL |
|---|---|---|---|---|
| `pipelined-deep`: a second | 349,562 (1.0); 573,481; 509,090 (1.5) | 365,566; 365,636; 376,838 | 122,415; 105,902; 125,268 | 2,335; 2,324; 2,121 |
| Its p99, ms | 75; 24; 26 | 38; 38; 37 | 92; 117; 105 | 1,012; 999; 1,073 |
| The writer's µs for a payment | 28; 27; 29 | 53; 53; 51 | 42; 45; 42 | 1,471; 1,485; 1,509 |
| `pipelined-deeper`: a second | 348,574 (0.6); 639,960; 591,032 (1.1) | | | |
| Its p99, ms | 205; 43; 46 | | | |
| `flat`: a second | 185,570 (1.4); 231,955; 248,915 | 180,023 (0.3); 189,729; 196,895 | 112,719; 104,544; 111,972 | 2,546; 2,234; 2,547 |
| Its p99, ms | 29; 18; 17 | 23; 22; 21 | 30; 32; 37 | 60; 69; 60 |
| The writer's µs | 60; 56; 56 | 91; 89; 86 | 72; 75; 71 | 1,101; 1,269; 1,079 |
| `open`, at 60,000: p99, ms | 15.3; 7.2; 6.3 | 7.2; 6.8; 6.5 | 299; 114; 5.3 | Behind, at 2,576; 2,476; 2,173 |
| Its p50, ms | 4.4; 4.5; 4.1 | 4.4; 4.3; 4.1 | 3.0; 3.2; 2.7 | |
| The writer's µs | 74; 70; 63 | 107; 103; 100 | 111; 115; 102 | |
| `one-client`: a second | 682; 771; 731 | 717; 711; 757 | **1,011; 993; 1,018** | 736; 639; 681 |
| The writer's µs | 918; 796; 854 | 837; 849; 787 | 572; 588; 568 | 1,057; 1,252; 1,175 |

PostgreSQL had 16 clients for `flat`, which was the best of four counts, and the fewest tried. With 32 it made 2,374; 2,258; 2,527, with 64 it made 2,316; 2,309; 2,425, and with 256 it made 2,355; 2,249; 2,313.
It had 32 pipelined clients, and 64 for `open`. Every payment changes one of 50 cities' accounts, whose lock PostgreSQL holds until the quorum answers, so these ratios belong to a workload with hot rows.

- **The release's first round was the machine's first work after the builds, and was slow throughout.** The host withheld up to 3.4 cores, which does not explain a peak of 349,000 with half of the cores idle. The disk's slow state would, but we took no timeline.
  It counts in the medians. The only round in which the host withheld nothing from the release made 573,000 and 640,000.
- **One client has lost a quarter since the baseline,** and the median at 60,000 is 1.4 ms longer. Both were already so in 24123688. We did not find the cause.

## Beside 24123688
| Load | 0.3.0 | Before | Writer's µs, 0.3.0 | Before |
|---|---|---|---|---|
| `open-pipelined@500000`: p99, ms | 59.1 (2.8); 22.5; 36.1 | Behind, at 379,653; 363,915; 386,941 | 30; 31; 32 | 52; 53; 51 |
| `open@200000`: p99, ms | 700, and behind at 183,327 (3.4); 15.6; 35.6 (0.3) | Behind, at 186,721 (0.2); 179,794 (0.5); 191,347 | 63; 65; 67 | 89; 93; 89 |
| `linked`: a second | 265,496 (3.1); 346,219; 347,716 | 144,976 (0.9); 161,114; 170,854 | 57; 52; 51 | 126; 116; 110 |
| `assorted@legs@256` | 56,559 (0.7); 64,078; 64,101 | 57,855 (0.5); 64,343; 64,852 | 255; 246; 245 | 248; 238; 237 |
| `assorted@orm@256` | 32,486 (0.6); 35,027; 37,041 | 30,113 (1.6); 32,892 (0.6); 36,522 | 416; 416; 404 | 430; 422; 394 |

`legs` is level with 24123688 again, since [few quick clients are not grouped](few-quick-clients.md). The ORM's ranges overlap, so its aim of 1.7 times is missed.

## Stock pgbench
    PG_BIN=FOLDER scripts/benchmark_pgbench.py --tls --clients 64 256 --seconds 3

The scale is 100, and Ledgerline has no replicas. Over each round of both systems the host withheld 0.5, 0.05 and 0.06 cores on average. Both systems' balances added up.

| Script | Protocol | Clients | 0.3.0, a second | PostgreSQL |
|---|---|---|---|---|
| tpcb-like | Simple | 64 | 15,270; 16,521; 16,463 | 2,483; 6,507; 7,387 |
| | | 256 | 32,027; 35,287; 35,616 | 2,105; 7,324; 8,041 |
| | Prepared | 64 | 14,650; 16,840; 16,678 | 2,712; 7,229; 9,136 |
| | | 256 | 30,708; 34,206; 33,272 | 4,070; 6,205; 8,317 |
| select-only | Simple | 64 | 91,225; 93,414; 91,542 | **122,542; 158,280; 147,892** |
| | | 256 | 256,334; 257,247; 280,501 | 96,841; 130,933; 129,190 |
| | Prepared | 64 | 91,884; 98,113; 94,499 | **182,628; 236,800; 221,770** |
| | | 256 | 236,560; 298,868; 295,898 | 161,867; 222,005; 201,097 |

**Runs of 3 s are hard on PostgreSQL's writes.** They follow a checkpoint, after which it logs each page whole at its first change, so a long run may well be faster. Only these two counts of clients were tried.

## Longer runs, and fifteen replicas
These and the aged ledger are of the release alone, on another machine of the same kind, **whose host was busier.** Each 30 s had a new ledger.

    scripts/benchmark.py --riders 2000000 --storage-nodes 6 --warmup 2 --seconds 30 --skip-check pipelined-deeper
    scripts/benchmark.py --riders 10000000 --storage-nodes 6 --replicas 15 --cache-mb 2048 --warmup 5 --seconds 10 --skip-check steady lookups-pipelined

| Load | Payments a second | Their p99, ms | Look-ups a second | Their p99 | Cores withheld |
|---|---|---|---|---|---|
| Flat out, on the disk | 451,903; 475,192; 464,216 | 78; 78; 85 | | | 2.1; 1.7; 1.6 |
| In memory (`TMPDIR=/dev/shm`) | 525,314; 576,065; 569,194 | 56; 50; 51 | | | 1.8; 0.2; 0.3 |
| `steady` | 60,123; 59,982; 59,925 | 12.2; 11.9; 12.7 | 99,948; 99,958; 98,719 | **33.3; 36.6; 141** | 1.2; 0.5; 1.0 |
| `lookups-pipelined` | 60,120; 60,028; 60,016 | 14.7; 20.2; 128 | 499,942; 499,452; 499,969 | 12.4; 17.8; 23.9 | 1.3; 2.1; 4.0 |

Plain look-ups had a p99 of [10 to 14 ms on an earlier build](speed-after-shared-rounds.md#fifteen-replicas), with nine storage nodes and no core withheld. So we raced 0.3.0 against 24123688 on another machine, whose host withheld nothing, with 2 million riders and runs of 8 s. **That showed no regression.**

| `steady`, on 15 replicas | 0.3.0 | 24123688 |
|---|---|---|
| Look-ups' p99, ms | 5.7; 5.8; 5.6 | 15.6; 7.6; 7.4 |
| Payments' p99, ms | 8.1; 8.4; 7.9 | 14.0; 11.5; 11.3 |

The aim of 5 ms is still missed. The host or the larger ledger made the 37 ms, and we did not tell them apart.
Their median was 5.4, 4.4 and 15 ms, and 450 plain clients keep up with 100,000 a second only while the mean is under 4.5 ms. So much of that tail may be the wait for a free client.

## An aged ledger
    scripts/benchmark.py --riders 100000 --rides 600 --loaders 3 --storage-nodes 6 --load-cache-mb 2048 --cache-mb 75 --keys KEYS \
        --lookups 50000 --keep FOLDER --settle 30 --warmup 12 --seconds 90 steady-wide

Each ledger of 5 GB was loaded once, in 34 s with rising keys and 53 s with random ones. Then an archive was turned on, on the same disk, and its first backup took 6 and 35 s. Each run began with a restart, and so with empty caches.

| | Rising keys | Random keys |
|---|---|---|
| Payments a second, of 60,000 | 60,071; 59,984; 59,985 | **39,760; 37,357; 37,210** |
| p50, ms | 9.1; 5.7; 4.5 | 20,700; 24,200; 24,000 |
| p99 | **30.5;** 11.5; 8.3 | 39,600; 41,200; 43,000 |
| p99.9 | 53.2; 14.9; 12.8 | |
| p99 of the worst ten seconds | 45.8; 12.7; 11.9 | |
| Look-ups a second, of 50,000 | 49,970; 50,013; 49,974 | 44,228; 48,821; 51,275 |
| Their p99 | 176; 6.5; 4.8 | 17,700; 9,700; 3,240 |
| **Cores withheld** | **4.2;** 0.8; 0.1 | **8.5; 6.9; 3.5** |
| Cores busy | 17; 19; 18 | 16; 17; 19 |
| µs for a payment: writer/storage/replicas | 101/75/83; 110/74/87; 101/68/79 | 124/151/110; 131/181/128; 133/205/138 |
| Bytes that storage wrote for it | 3,069; 2,613; 2,647 | 5,137; 6,513; 5,510 |
| Layers in a segment | 8.6; 10.0; 11.3 | 7.0; 8.9; 10.3 |
| A probe, ms | 1.3; 1.2; 1.0 | 8.7; 8.4; 6.2 |
| Probes that found no filter; false positives | | 2.25, 0.83 and 0.93%; 0.30, 0.29 and 0.27% |
| The archive's lag after the load, ms | 1,104; 897; 1,114 | 4; 5; 9 |

- **Random keys miss the target in every run,** and no ten seconds reached 53,000. No run had a quiet host, but the rate did not rise as the host withheld less, so the host may not be the whole cause.
  [Runs of 12 s without an archive](the-targets-on-32-cores.md#random-keys) made 47,000 to 61,000.
- With rising keys the p99 followed the cores withheld. The earlier aim of 10 ms for this load was met in one run.
- **Neither ledger's final check finished.** It followed each third run, and the script's time limit ended it after about 75 s with rising keys and under a minute with random ones. We did not find out how long it needs. Each run's own payments did agree with those acknowledged.

## Figures that left the manual
These are of earlier builds, and were not repeated. The manual's other old figures are in [the speed after shared rounds](speed-after-shared-rounds.md), [fourteen minutes](fourteen-minutes.md) and [the targets on a quiet machine](the-targets-on-32-cores.md).

- `sysbench` made 5,400 and 3,800 a second in two runs, with three and seven cores withheld.
- In the simulator, on the build that added [narrow stripes](narrow-stripes.md), a batch took 76 messages on 1,000 nodes and 49 on 24. That holds while the pages being written lie within 40 GB, and not at 4 TB.
- A long snapshot kept [21 MB after 984 MB of log](pinned-versions.md). None was held for hours.
