# Measurements of 0.3.0

**Question.** How fast is the release, beside 24123688, the first baseline and PostgreSQL 18?

**Answer.** With pipelined clients it makes 509,000 payments a second for five seconds. That is 1.4 times 24123688, 4.2 times the baseline and 219 times PostgreSQL.
**It misses 650,000 flat out, and a p99 of 20 ms at 500,000 and at 200,000 from plain clients.** An ORM's transactions gained nothing. One client is a quarter slower than on the baseline, and PostgreSQL reads twice as fast at 64 clients.

## Method
The release is 31a96275. *Before* is 24123688, a build between 0.2.0 and the work on grouped calls, and [the baseline](baseline.md) is af5ceec. All are plain release builds with TLS, six storage nodes and two replicas.
PostgreSQL is conda-forge's 18.6, with five standbys and `ANY 3 (*)`, and without TLS (`scripts/peer.sh`). The release's `bench` drove all four.

The machine was a virtual one with 32 AMD EPYC cores, 128 GB and one disk, and ran nothing else. All files were on that disk, with real fsync, unless a row says otherwise.
The systems took turns, in three rounds, and **no run is left out.** Each run's payments agreed with those acknowledged. The check of the whole ledger was skipped, except where it is mentioned.

    scripts/benchmark.py --binary BUILD --bench-binary RELEASE --riders 2000000 --storage-nodes 6 --rate 60000 --clients 2500 \
        --warmup 2 --seconds 5 --skip-check SCENARIO

Each scenario had a new ledger, so that it stayed within [the disk's fast state](the-peak-and-the-disk.md). The exceptions are `open` after `one-client`, and `orm` after `legs`. PostgreSQL ran its rows on one ledger, which grew by some 110,000 payments.
`scripts/lab2.sh` in d70b813e ran them all.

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

## Figures that left the manual
These are of earlier builds, and were not repeated. The manual's other old figures are in [the speed after shared rounds](speed-after-shared-rounds.md), [fourteen minutes](fourteen-minutes.md) and [the targets on a quiet machine](the-targets-on-32-cores.md).

- `sysbench` made 5,400 and 3,800 a second in two runs, with three and seven cores withheld.
- In the simulator, on the build that added [narrow stripes](narrow-stripes.md), a batch took 76 messages on 1,000 nodes and 49 on 24. That holds while the pages being written lie within 40 GB, and not at 4 TB.
- A long snapshot kept [21 MB after 984 MB of log](pinned-versions.md). None was held for hours.
