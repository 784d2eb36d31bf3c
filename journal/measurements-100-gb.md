# A ledger of 100 GB on separate machines: every run

**Result.** With caches of a sixty-fourth of the ledger, an 8-core writer held 60,000 payments a second for 30 minutes, and went on through a failover and the loss of a zone and a node.
Every acknowledged payment was found. In [the second run](#the-second-run), at `b653add`, the median p99 of a 10 s window was 19 ms over the first 17 minutes and 28 ms over the last three, against 21 ms on a new ledger.
**The target of 1.25 times a new ledger's p99 is near, but not shown,** as the clients' record of the minutes between was lost. In the first run the p99 was 4.8 s against 32.5 ms.

**Decision.** A leaf gains a summary, or a window of another size, only when it has been idle for 64 batches (`86d87eb`, `eaab9f5c`). That came out of the first run, which the next four sections describe.

**Problem.** Nothing had been measured on a ledger that began larger than 10 GB, nor on an aged one on separate machines.

## Method
The machines were virtual, on hosts with other tenants, and joined by a tunnel with one thread on each and a round trip of about 2 ms. There was an 8-core writer, two 8-core replicas, three etcd members and
24 storage machines with two cores. Everything used TLS. We replaced the first three database machines, whose hosts withheld up to 2.6 cores, by the best three of five others. The writer's host then withheld 0.05 to 0.4 cores in a minute.

`bench --riders 2000000 --rides 600` loaded 4.8 billion rows into 12.2 million pages, or 100 GB, in 21 minutes (`5ac84f9`). That is 3.8 million rows a second on 16 connections, and the six copies took 209 GB.
Relays slowed the load to 2.4 to 2.9 million, probably because they keep only two batches in flight. The caches then had 1,490 MB. Storage ran with `--direct-reads` and its default cache of 256 MB, and a node's process stayed
near 1 GB while it held 9 to 14 GB. One storage machine was lost for good in run 3, unplanned. Its 100 segments were rebuilt in 23 s, and the later runs had 23 nodes.

The load was 60,000 payments a second from 600 connections with up to 8 calls in flight, and 20,000 look-ups a second. Waits are in ms.

## The runs
| Run | Ledger | Commit | Seconds | Payments: p50; p99 | Look-ups' p99 | Planning, mean | Notes |
|---|---|---|---|---|---|---|---|
| 1 | New | `db1b2f1` | 150 | 14 to 19; 50 to 63 | 19 | 0.9 to 1.3 | The first machines; two paying processes |
| 2 | Aged | `e7db54b` | 101 | 40; 102 to 116 | 8.7 | 5.5 to 10.7 | Two paying processes, and so two ranges of ids |
| 3 | Aged | `e7db54b` | 369 | 24; 55 | 9.9 | 2.1 to 6.4 | Stopped in order to try the first change |
| 4 | **New** | `b8a4645`† | 90 | **15; 32.5** | 12.7 | 0.9 | The same machines as run 5 |
| 5 | **Aged** | `b8a4645`† | 1,800 | **52; 4,751** | 15.0 | 6.8 | Below |

† is with the change of `86d87eb`. Each run followed 10 to 120 s of warm-up. In run 5 the first 10 s after the cold start had a p99 of 901 ms.

| Minutes of run 5 | Payments/s | p50; p99 | Misses/s | New pages/s | Unpacks/s | Planning | Writer's µs a payment | Bytes to disk a payment | Disk reads a page |
|---|---|---|---|---|---|---|---|---|---|
| 0 to 3 | 59,984 | 25; 65 | 398 | 864 | 36 | 3.9 | 66 | 2,688 | 2.7 |
| 3 to 6 | 59,987 | 27; 157 | 1,651 | 2,034 | 801 | 3.5 | 67 | 3,853 | 3.4 |
| 6 to 9 | 59,802 | 46; 614 | 3,850 | 4,136 | 1,596 | 6.2 | 73 | 5,351 | 3.9 |
| 9 to 12 | 60,139 | 2,834; 5,538 | 4,258 | 4,319 | 3,557 | 11.4 | 75 | 5,931 | 3.8 |
| 12 to 15 | 60,050 | 70; 440 | 2,725 | 2,732 | 5,719 | 12.7 | 75 | 4,756 | 3.2 |
| 15 to 18 | 60,006 | 51; 213 | 2,103 | 1,466 | 32,187 | 8.0 | 80 | 4,100 | 3.2 |
| 18 to 21 | 59,970 | 30; 74 | 1,580 | 830 | 25,406 | 4.9 | 74 | 3,929 | 3.4 |
| 21 to 24 | 59,879 | 30; 336 | 1,796 | 694 | 31,310 | 5.5 | 76 | 3,792 | 3.9 |
| 24 to 27 | 60,021 | 234; 1,073 | 2,217 | 687 | 36,844 | 17.2 | 81 | 3,938 | 4.3 |
| 27 to 30 | 59,810 | 836; 2,163 | 2,550 | 680 | 42,023 | 15.3 | 84 | 4,487 | 4.3 |

Storage's cores were a tenth busy throughout, and its layer files grew from 231 to 310 GB. Over the run it wrote 4,282 bytes for a payment, against a target of 3,400, and made 3.7 disk reads for a page, against 1.5.

**The bottleneck is the applier,** whose planning takes 3 to 17 ms a batch where a new ledger's takes 0.9. It was slow for two reasons in turn. From the sixth minute to the fifteenth, splits rose fivefold, and each needs a read.
We take it that the leaves, which the load had left equally full, filled in step. Later the splits died down, but the cache was crowded and the writer unpacked 25,000 to 42,000 pages a second. [Filters that skip the packed form](key-filters.md) were made for that,
and came too late for these 30 minutes, which have not been repeated.

## Two changes that came out of it
In run 3, the applier's first thread was 71% busy, and two fifths of that went on summaries. We read it as the work of the cities' leaves, which stay cached and take late keys all the time.

| Build | Deciding on a window's size | Making summaries afresh, with the iterators that we take to be part of it |
|---|---|---|
| `e7db54b` | 14% | 25% |
| Windows are resized only for idle leaves | 0.6% | 29% |

**Wrong guess:** that the first change would be enough. Planning stayed at 3 to 4 ms. A busy leaf also lost its summary whenever two batches in a row changed it, and gained a new one as soon as one batch skipped it. The second change was raced
on 18 other storage machines at `5cf970b`, with 200,000 riders, no history and a cache of 128 MB, in three alternating runs of 15 s. It saves log and a little processor time. No gain in the p99 showed through the hosts' noise.

| | Log, MB/s | Writer's cores | Planning | p99 | Cores withheld |
|---|---|---|---|---|---|
| Before | 10.0; 10.0; 9.5 | 3.3; 3.4; 3.4 | 1.4; 1.7; 2.9 | 26; 25; 80 | 0.2; 0.4; 1.3 |
| After | 8.7; 8.9; 8.1 | 3.2; 3.1; 3.0 | 1.5; 1.2; 3.0 | 54; 29; 202 | 1.0; 0.5; 2.4 |

Its price is that a leaf which goes from busy to evicted has no summary, and so is read once more at its next write.

## The faults
Run 5 went on without a pause. The replicas were first restarted, one by one and with empty caches, on `adb8b82` with both changes, so each new writer ran that build. The writer was already up to 2 s behind.

| Second | Event | Longest stall | Afterwards |
|---|---|---|---|
| 1,835 | The writer is killed | 1.2 s | Its successor cleared the backlog within 25 s, and then had a p99 of 80 |
| 1,870 | A switchover to the first machine, whose cache was cold | 0.4 s | Up to 1.9 s behind for 30 s |
| 1,913 | A zone, with its replica and etcd member, and one more storage node are cut off for good | **14.9 s** | 64,000 to 69,500 a second on four copies. It was still 4 s behind when the run ended, 110 s later |

Look-ups went on at their full rate throughout. **`status` had forecast 6 s for that last stall.** It went by the 637 MB/s of its probe of the disk, while the seven nodes that rebuilt the 100 segments took in about 1 GB/s together.
All 124,081,596 acknowledged payments of run 5 were found, with the right contents, while the zone was still away. The counts of runs 2 and 3, which are 39,015,005 payments, were also unchanged after the faults, and the balances added up. `check-recent.sql` was not run on this ledger.

## The second run
This followed [splitting ahead](splitting-ahead.md), [the work on drift](drift.md) and [a cheaper applier](cheaper-applier.md). The ledger, the caches and the load were the same. The machines were new ones: an 8-core writer, replicas with 8 and 4 cores,
and 18 storage machines with two cores, three of which also ran etcd. With 18 there are no relays. Loading at `80e68b6` took 811 s, or 5.9 million rows a second on 16 connections. Every node was then restarted on `b653add`.

The table starts after a minute of warm-up. A commit's wait is the writer's own measure, from its ordering to its reply. Disk reads include those of merges. *Stolen* is how many of the writer's cores its host withheld.

| Minutes | Payments/s | Commit's mean wait; in the worst 10 s | Misses/s | Probes/s | Unpacks/s | Planning | Writer's µs a payment | Bytes to disk a payment | Disk reads a page | Stolen |
|---|---|---|---|---|---|---|---|---|---|---|
| 0 to 3 | 60,065 | 6.9; 8.1 | 1,001 | 75 | 22 | 0.9 | 51 | 3,479 | 1.9 | 0.06 |
| 3 to 6 | 59,997 | 7.6; 8.6 | 817 | 291 | 294 | 1.0 | 54 | 3,457 | 2.7 | 0.18 |
| 6 to 9 | 60,010 | 8.6; 11.1 | 1,175 | 197 | 309 | 1.1 | 57 | 3,691 | 3.4 | 0.23 |
| 9 to 12 | 60,002 | 7.4; 8.4 | 1,285 | 188 | 264 | 1.0 | 54 | 3,874 | 4.1 | 0.14 |
| 12 to 15 | 60,001 | 7.9; 9.0 | 1,302 | 188 | 140 | 1.1 | 56 | 3,859 | 4.9 | 0.12 |
| 15 to 18 | 59,978 | 9.0; 10.3 | 1,277 | 156 | 77 | 1.3 | 58 | 4,331 | 5.7 | 0.22 |
| 18 to 21 | 59,983 | 8.9; 10.0 | 1,324 | 251 | 77 | 1.3 | 59 | 4,797 | 6.0 | 0.13 |
| 21 to 24 | 59,980 | 9.8; 12.7 | 1,404 | 396 | 67 | 1.4 | 59 | 5,258 | 5.7 | 0.22 |
| 24 to 27 | 60,005 | 12.0; 17.4 | 1,402 | 447 | 47 | 1.7 | 61 | 5,488 | 5.0 | 0.52 |
| 27 to 30 | 59,970 | 11.2; 15.6 | 1,286 | 357 | 40 | 1.6 | 60 | 4,220 | 4.2 | 0.50 |

**We released the machines before the clients' histograms had been copied,** so there is no p99 for the whole 30 minutes. These are the clients' 10 s windows that we had already read. The worst minutes by the table above are among those lost.

| Ledger | Seconds of the run | Windows | Payments' p99 of a window: lowest; median; highest |
|---|---|---|---|
| Aged | 0 to 10, a cold start | 1 | 215 |
| Aged | 60 to 1,040 | 98 | 14.2; 19.2; 107. The next highest was 33 |
| Aged | 1,700 to 1,860 | 16 | 20.9; 27.7; 42.8 |
| New, on the same machines afterwards, with 0.33 cores stolen | 90 s after 20 s of warm-up | | 21.4 over the 90 s |

The look-ups' p99 was 5 to 15 ms in most windows, but above 100 ms in seven, and at worst 442. The larger replica's host withheld 0.5 to 1.9 cores around the worst of those. We have not shown that to be the cause.
The waves of splits and of unpacking are gone. Planning and the writer's CPU still creep up, along with the stolen cores, and we cannot tell the two apart. Storage wrote 4,245 bytes for a payment, against a target of 3,400,
and its reads for a page rise as layers pile up. A storage node's process reached 1.6 GB.

| Second | Event | Longest stall | Afterwards |
|---|---|---|---|
| 1,865 | The writer is killed | 1.1 s | The next window's p99 was 21 ms |
| 1,901 | A zone, with its replica and etcd member, and one more storage node are cut off for good | **15.5 s** | Up to 107,730 a second on four copies. The backlog was gone 25 s later, and the p99 was then 24 to 32 ms |

`status` had forecast 38 s for that stall, at the start of the run. **Look-ups fell up to 27 s behind, and took 90 s to catch up.** Half of their connections were to the replica that was cut off, and we did not find out how much of the delay was the client's.
All 121,199,822 acknowledged payments were found while the zone was still away.

## What it implies at 4 TB
All of this is arithmetic. Farepath's 4 TB is 40 times this ledger, with 20 times the riders.

- **The cache** would have 64 GB at the same ratio. The parents of leaves grow with the ledger, so they would fit no better and no worse than here.
- **The work for a payment** does not depend on the size, apart from one more level of the trees. So expect what the second run showed: 60,000 a second on three or four of the writer's 8 cores, at about a new ledger's p99.
- **Splits** would come at their steady rate, which took about 1,300 reads a second here, in the background. **Crowding** of the cache would come later, as the same rate of new keys takes 40 times as long to fill it.
- **Disk** for six copies is 8 to 10 TB.
- **After a zone and a node,** the wait is the lost node's data over what its zone takes in. Here that was 13 GB at about 145 MB/s for each receiving node. At that rate one full segment of 10 GB of pages, which is 3.5 to 4 GB on disk,
  takes 24 to 28 s on any fleet, and 24 nodes would need 6 or 7 minutes. The target of 10 s needs faster machines than these, [smaller groups and a large fleet](../docs/operate/sizing.md#sizing-the-storage-fleet).
