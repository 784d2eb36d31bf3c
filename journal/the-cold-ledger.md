# The cold ledger: where the time goes, before and after

**Question.** 0.3.0 falls behind at 60,000 payments a second on an aged ledger with random keys. What is the first wall, and how far is each part from its limit?

## Method
One virtual machine with 32 EPYC cores and one disk ran nothing else: the clients, a writer, two replicas and six storage nodes, from a release build with TLS and real fsync.
The ledger had 5 GB, caches had 75 MB, the archive was on the same disk, and storage's files were dropped from the kernel's cache each second.
2,500 plain clients offered 60,000 payments a second, beside 50,000 look-ups. Each build loaded a ledger of its own, and the builds then ran in turn. Each run began with a restart, and its payments were compared with those acknowledged.

    scripts/benchmark.py --riders 100000 --rides 600 --loaders 3 --keys random --storage-nodes 6 --lookups 50000 --keep FOLDER \
        --up "--archive file://ARCHIVE" --cache-mb 75 --warmup 10 --seconds 30 --stages steady-wide

## Before
These are three runs of 30 s of 7d9a00d7, which is 0.3.0 with its worst bugs mended. The ledger grew from run to run. The host withheld at most 0.1 cores.

| | Run 1 | Run 2 | Run 3 | The limit |
|---|---|---|---|---|
| Payments a second | 71,900, clearing a backlog | 60,100, with a backlog | 46,500 | |
| p50; p99, ms | 1,802; 6,062 | 1,163; 2,392 | 3,981; 11,207 | Two round trips and an fsync: under 1 ms here |
| 0.3.0, in turn with it: the rate; the p99 | 70,300; 5,177 | 64,100; 2,966 | 39,800; 14,615 | |
| **The writer, µs a payment** | 109 | 107 | 121 | 60 |
| SQL and clients; the applier; the network and reads | 68; 16; 23 | 63; 17; 25 | 68; 17; 31 | |
| **Storage, µs a payment** | 111 | 137 | 175 | 35 |
| Reading pages; the network and probes; flushes and merges; the journal | 35; 32; 23; 11 | 52; 34; 30; 9 | 72; 41; 37; 11 | |
| Waiting for a core, µs a payment: the writer; storage | 61; 81 | 60; 100 | 61; 124 | 0, with 22 to 24 of 32 cores busy |
| Written to the disk, bytes a payment | 3,988 | 6,490 | 8,394 | Six copies of 165 bytes of log, twice: 2,000 |
| Pages that storage rebuilt a second; KB read for each | 17,900; 22 | 17,300; 28 | 14,900; 42 | The splits' and retries' 4,500; 8 |
| **Mean stages, ms:** a probe | 4.4 | 4.3 | 4.0 | 0.1 |
| Batching; planning; shipping | 1.5; 1.8; 0.8 | 1.8; 2.2; 0.8 | 1.3; 1.2; 0.5 | |
| The quorum, and its p99 | 4.7; 25 | 10.6; 66 | 9.2; 49 | 0.45, as an idle cluster has |
| Of that, a node's fsync, and its p99 | 1.8; 12 | 5.3; 33 | 5.1; 25 | 0.3 |
| Counting and waking | 2.1 | 2.6 | 2.4 | |

**The disk is the first wall, and the profile of a small ledger in memory had not shown it.** Six nodes wrote 400 MB a second to it and read 500, and an fsync took ten to twenty times its idle time.
The last answers were last because of that: the slowest 1% of fsyncs alone pass 20 ms. The writer's own stages, which use no disk, add up to 10 ms as means. And the first ten seconds after a restart left a backlog of some 300,000 payments.

## The question for separate machines
On 32 cores a writer of 8 now sustains 128,000 payments a second through a gateway. One machine has no limit on packets, and no zone to lose.
Does the whole bad day hold at the full rate, with 30 storage machines and 15 replicas, and how far is each minute from a floor that runs beside it?
