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

## Each change by itself
Seven builds, each with one more change than the last, ran in turn on the same machine, three times. They had no LTO, which adds a fifth to every cost. Each loaded a ledger of its own, a quarter of the size above, with a cache of 19 MB and no archive.
A run took 10 s, after 8. In the first round the host withheld 9 to 10 cores from the first three builds, so those are left out of the comparison, and stand in brackets.

| With | p99, ms | The writer, µs | Storage, µs | Log, bytes | Bytes to the disk | Pages rebuilt a second, thousands |
|---|---|---|---|---|---|---|
| Nothing | (6,881); 64; 87 | (131); 137; 137 | (106); 113; 124 | 280; 303; 217 | 3,492; 4,364; 5,639 | (11.0); 15.1; 14.8 |
| [Probes that stay with their homes, and cheaper flushes](storage-under-random-keys.md) | (7,340); 50; 156 | (142); 142; 146 | (107); 110; 117 | 285; 304; 222 | 3,329; 4,469; 5,904 | (8.4); 14.0; 12.6 |
| [Compact parents](compact-parents.md) | (7,045); 45; 51 | (139); 145; 134 | (105); 108; 123 | 288; 304; 220 | 3,524; 4,306; 7,861 | (8.4); 12.8; 12.2 |
| [Longer gathering of calls](gathering-calls.md) | 2,064; 34; 49 | 115; 132; 124 | 84; 116; 121 | 303; 298; 182 | 4,126; 5,334; 7,083 | 15.0; 13.0; 11.4 |
| [Prepaid room, short cells and an uneven load](prepaid-room.md) | **19; 16; 19** | 127; 120; 124 | **87; 93; 99** | **148; 153; 157** | **2,127; 2,335; 2,934** | 7.3; 8.7; 9.6 |
| [Probes that stop at filters, and one run](one-run-for-a-cold-call.md) | 15; 15; 18 | 114; 119; 121 | 83; 87; 94 | 148; 154; 157 | 2,288; 2,163; 2,791 | **3.9; 5.3; 6.1** |
| [Rounds by the load](slack.md) | 15; 14; 16 | **98; 104; 107** | **67; 76; 83** | 148; 152; 157 | 2,026; 2,183; 3,012 | 3.8; 5.2; 6.0 |

- **The tree's changes did most, and much of that is the uneven load.** The earlier builds ran in the wave of splits that follows an even load, at 0.08 misses a payment. The later ones spread the same splits over a longer time, and their ledger starts a quarter larger. A ledger that 0.3.0 loaded still has its wave ahead.
- **Wrong guess: that running a call once would save a fifth of the writer.** It saved 1 to 13 µs. Its probes, which bring no page, took two fifths off storage's reads.
- **The first two changes show no gain here beyond the noise.** They are for a restart and for a cache that is too small, which these runs do not have.

## After
Single runs of 915f4421, which has nearly all of the changes, on a quiet host, and one ledger.

| | 60 s, just after the load | 45 s | A gateway, 8 cores, flat out | A cache of 36 MB, 15 s |
|---|---|---|---|---|
| Payments a second | 60,000 | 60,000 | 127,900 | 67,200, clearing the restart's backlog |
| p50; p99; the worst 10 s, ms | 9.0; 18.6; 24.7 | 8.4; 14.2; 15.9 | 37; 73; 74 | 10.6; 1,770; 1,786 |
| The writer; storage, µs | 97; 88 | 93; 86 | 54; 52 | 95; 105 |
| Calls in a group | 15 | 16 | 104 | 17 |
| A probe; batching; planning; the quorum; waking, mean ms | | 1.9; 1.2; 0.7; 1.3; 0.5 | 4.7; 1.8; 2.1; 3.6; 3.2 | 3.0; 1.3; 1.0; 2.7; 1.0 |

4784cf1e then ran three times in turn with 0.3.0. **From late in the first round on, both builds slowed down many times over, and later loads failed.** We infer that the two ledgers and their archives had filled the disk, which was not measured.

| Round | Build | 30 s: the rate; p99, ms; the writer's µs; storage's | A gateway, 8 cores: the rate; the same costs | The peak | One client | Rising keys: the rate |
|---|---|---|---|---|---|---|
| 1 | 0.3.0 | 55,200; 12,386; 101; 144 | 82,200; 73; 100 | 613,000 | 739 | 60,000 |
| | New | 67,100; 3,572; 85; 77 | 129,300; 48; 40 | 649,000 | 732 | 16,500 |
| 2 | 0.3.0 | 60,700; 332; 117; 139 | 28,200 | 10,700 | 814 | |
| | New | 60,000; 17.2; 91; 89 | 15,200 | 34,700 | 710 | |
| 3 | 0.3.0 | 13,300; 29,491 | 13,900 | 9,800 | 650 | |
| | New | 32,700; 14,221 | 7,000 | 700 | 532 | |

The final code then ran in turn with 0.3.0 on an empty disk, with a fifth of the ledger for the other keys. Each of those ran once, for 6 s.

| | The peak, thousands | One client | Rising keys: p99; the writer's µs; storage's | Eight ranges | UUID keys |
|---|---|---|---|---|---|
| 0.3.0 | 562; 661; 654 | 751; 807; 739 | 7.8; 99; 70 | 12.5; 132; 104 | 15.7; 140; 102 |
| New | 629; 651; 637 | 709; 803; 832 | 9.3; 82; 52 | 11.5; 89; 67 | **27.3;** 111; 77 |

**The one run of ten minutes missed the target.** The p99 was 20 ms or less in 32 of its 60 spans of 10 s. For 500 s it held the rate, mostly at 13 to 20 ms, with 18 spans of 21 to 328.
Then it fell behind, and it ended with the machine's disk of 92 GB full, at 54,000 a second in all. The writer took 108 µs and storage 119.

### What stands in the way
- **The tail over ten minutes.** The writer's own stages had p99s of 2 to 6 ms, a node's fsync 33 and the quorum 49. So it is the shared disk, but no timeline says which work stalls it.
- **CPU at 60,000 a second is about 90 µs for the writer and for storage, against 60 and 50.** The same code meets both aims when it is saturated, with groups of 100. A writer that keeps up has groups of 16, and longer rounds would spend the 5 ms that the p99 has left. Its profile is flat: no function has over 5%.
- **The first eight seconds after a restart** made 8,000 a second, while parents and filters were read. A first run after a load also meets the archive's first base, and the making of all filters.
- **A cache of 9 MB collapsed,** to 8,000 a second, on the first of these builds. [One cause was mended and one cure tried,](compact-parents.md) and it was not run again at full size.
- **One idle client** is [no faster](gathering-calls.md).
- Forecasts were kept, since their removal was built but not timed. No controller of grouping was deleted.

## On separate machines
[The bad day at the full rate](the-bad-day-at-the-full-rate.md) made 56,000 a second, and missed its target in every minute.
