# The targets on a quiet machine

**Question.** With [groups side by side](groups-side-by-side.md), [probes in groups](probes-in-groups.md) and [saved filters](saved-filters.md), which targets are met?

**Answer.** The peak is 1.6 times that of 24123688, and misses 650,000. Random keys still do not hold 60,000 a second. A standby's lag and a clone's opening meet their aims, and their cost to the source does not.
All runs had one virtual machine with 32 EPYC cores, release builds, TLS, real fsync and six storage nodes. The new build is 267047ac, unless stated.

## Against 24123688
The builds took turns. **The scenarios ran in this order on one ledger,** so the new build's later rows start from a much larger one.

    scripts/benchmark.py --riders 2000000 --storage-nodes 6 --rate 60000 --clients 2500 --seconds 5 --skip-check \
        pipelined-deep open-pipelined@500000 pipelined-deeper open@200000 open one-client assorted@legs@256 assorted@orm@256

| Load | Old | New | Writer's µs, old | New |
|---|---|---|---|---|
| Pipelined, flat out: thousands a second | 332; 362; 354 | **571; 567; 558** | 56; 54; 54 | 27; 27; 27 |
| 500,000 pipelined: p99, ms | Fell behind | 24; 848; 179 | | 31; 28; 30 |
| Flat out with twice the calls in flight | 372; 373; 350 | **411; 441; 377** | 52; 53; 55 | 28; 28; 30 |
| 200,000 plain: p99, ms | Fell behind | **1,548; 309; 2,146** | 93; 97; 93 | 57; 66; 59 |
| 60,000 plain: p99, ms | 6.8; 7.3; 7.0 | 6.3; 6.7; 6.2 | 104; 117; 107 | 65; 72; 68 |
| One client: a second | 666; 684; 624 | 744; 656; 605 | 895; 871; 958 | 820; 960; 1,055 |
| `legs`: thousands a second | 61; 62; 56 | 55; 54; 54 | 247; 250; 255 | 160; 191; 192 |
| An ORM's transactions | 35; 34; 33 | 36; 27; 32 | 405; 413; 413 | 411; 456; 428 |

The host withheld 3.1 cores in the ORM's worst run, and otherwise at most 1.7.

**The peak is not shown to last.** The third and fourth rows came after about eight million payments, and cores were idle in them. The third made 581,000 to 639,000 [on a new ledger](slowest-to-apply.md), and runs of 25 s about 500,000.
We did not find the cause. Storage's first merges on the one shared disk would fit, and so would the merges that an idle node now starts unpaced between two scenarios. The script should print storage's writes for these rows next time.
[It was the disk](the-peak-and-the-disk.md), which slows down after some GB of new data.

| On a new ledger | Three runs |
|---|---|
| 500,000 pipelined: p99, ms | 1,139; 144; 32. The first was still working off its start, at 590,000 a second. An earlier single run had 15 |
| 200,000 plain: p99, ms | 20.6; 29.1; 19.2 |
| 300,000 plain, after that | Fell behind, at 254,000; 239,000; 244,000 |

## Random keys
    scripts/benchmark.py --riders 100000 --rides 600 --loaders 3 --storage-nodes 6 --load-cache-mb 2048 --cache-mb 75 --keys random \
        --lookups 50000 --keep FOLDER --settle 5 --warmup 12 --seconds 12 steady

These are three runs of 542e8fa2 on one ledger of 5 GB, with a restart between them and no archive. Each passed the ledger's check.

| Payments a second, of 60,000 | Their p99, ms | Look-ups' p99 | Writer's µs | Storage's | Bytes written | Layers |
|---|---|---|---|---|---|---|
| 46,600 | Behind | 8.0 | 103 | 119 | 3,633 | 6.7 |
| 60,800 | 307 | 8.4 | 119 | 124 | 4,742 | 9.0 |
| 51,300 | Behind | 8.6 | 111 | 144 | 6,235 | 7.0 |

[Before,](grouped-calls-on-32-cores.md#random-keys) it made 34,000 to 43,000, at 140 and 200 µs. Ten cores or more were idle, and a probe took 2.0 to 2.3 ms on loopback. With 1,000 plain clients, a wait of over 16 ms is enough to fall behind.
So what stands in the way is waiting, and we have not split those 16 ms into stages. 3 to 5% of the probes, or one for every six or seven payments, still read a page, and nearly every group then waits for one.

## 50,000 connections
In three runs of 542e8fa2 the writer was killed under 60,000 payments a second, through five gateways. 1,081 to 1,229 connections had a request under way, and ended.
The median was normal in the third second, at 5 to 9 ms. The p99 was normal in the third once, and in the fourth twice. The ended connections are 2% of a second's payments, so their new logins may be that tail.

## A standby and clones
Each figure is one run of `scripts/measure_region.py`, with 10 s of 60,000 payments a second and a round trip of 70 ms. Both regions and the bucket share the machine and its disk.

| | Measured | Aim |
|---|---|---|
| The standby's lag: median; most | 0.15; 0.23 s | 0.5 s |
| Promotion: planned; after a disaster | 0.84; 3.3 s | 5 s |
| A clone opens: a small parent; one of 1.2 GB, idle; busy | 3.75; 3.0; 1.65 s | 5 s |
| Its disk, beside 1.2 GB | 7.1 MB, or 0.58% | 1% |
| The source's p99: alone; with a clone; with a standby | 5.7; 7.4; 10.1 ms | 1.1 times, which is **missed** here |

The clone of 1.2 GB had not finished five seconds of payments and their check when the run's time ended ([W9772](bugs/W9772-a-cold-clone-is-slow.md)).
