# Keeping storage's key filters useful

**Decision.** A segment holds its own filters, in less memory, and makes them in bulk while probes keep finding none. Probes have their
own queue and bound, and stay with the copy that has the filters. **The target of 40,000 payments a second at a p99 of 20 ms is still missed.**

## The problem
[Probes](probes.md) had only been run for seconds. We ran the ledger with UUID keys at a tenth of its size, with caches and the rate to match
(20,000 riders, 16 MB on the writer, 26 MB on each storage node, 4,000 payments a second). The machine was very busy, so these are only counts for a payment.

| Seconds into the run, at 43b1169 | 120 | 210 | 300 |
|---|---|---|---|
| Probes that found no filter | 0.07 | 0.14 | 0.27 |
| Disk reads | 0.55 | 1.26 | 1.18 |

**Wrong guess: that a filter takes 2 bytes a key for good.** About half of its memory was its entry in a shared cache, and a wave of splits doubles the
entries. The filters outgrew their room, and at full size those reads would have been 48,000 a second. After a restart it was worse: by then each leaf
had records in many layers, and its first probe cost nearly five disk reads.

## What changed
- **An entry takes 80 bytes, and not about 200,** and filters may take five eighths of the cache. Segments share that room in proportion to their probes.
  Equal parts were built first, and would have protected the useless filters of a copy that is asked only when another is late.
- **A probe is hedged past a node that is answering only after 8 ms,** and returns at once to one that was silent for a moment. Any other copy would read its disk.
  In the run below it was not hedged past such a node at all.
- **Probes do not queue behind page reads.** This was done after the run below, from reading the scheduler, and has not been measured.
- **Filters are made in bulk.** These were the options:

| Option | Verdict |
|---|---|
| Make them as merges write images | Six copies would do it for every table, and a restart would still lose them. Not built. |
| Read a whole segment at its first probe | A few late keys would read all of a 10 GB segment. Not built. |
| Let the writer say that a tree's keys are random | A new message, and the writer cannot tell random keys from very late ones. Not built. |
| **Go on from a probed leaf through the layers, while over 500 probes a second and an eighth of all find no filter** | It stops when the tree's leaves thin out or the room is full. Filters that stay unused are dropped. |

Two cold starts of that small ledger gave these disk reads for a payment, without those of the bulk reads and of merges. Those two together added under 0.2.
The threshold of 500 a second does not shrink with the ledger, so the bulk reads ended early here, after 12 s.

| Seconds after the start | 0 to 10 | 10 to 20 | 20 to 30 |
|---|---|---|---|
| One leaf at a time | 3.5 | 2.3 | 1.7 |
| In bulk | About 1.8 | About 1.1 | About 0.85 |

## On a quiet machine
This is one run with 32 cores, at a quarter of the size: 50,000 riders, and caches of 38 and 64 MB. The rate was the full 40,000 a second, so each leaf
was written four times as often as in the benchmark, and its 165 s aged the ledger as much as eleven minutes would. It had two replicas, with 20,000 look-ups a second.

| Seconds into the run | 20 | 40 | 60 | 80 | 100 | 160 |
|---|---|---|---|---|---|---|
| Misses a payment | 0.07 | 0.14 | 0.21 | 0.31 | 0.14 | 0.14 |
| Probes a payment | 0.92 | 0.92 | 1.06 | 1.43 | 1.13 | 1.12 |
| Of those, the ones that found no filter | 0.06 | 0.02 | 0.07 | 0.16 | 0.05 | 0.03 |
| Disk reads a payment | 0.16 | 0.29 | 0.57 | 0.91 | 0.38 | 0.35 |

It held the rate with a median of 6.6 ms, but **the p99 was 864 ms**. That of each 10 s was between 24 and 281 ms, and 905 and 692 in the wave of splits. The writer
took 245 µs a payment and storage 154. The filters filled their room in that wave, and the writer unpacked more than one page a payment from then on.

Flat out after a restart, for 6 s each, it made 62,867 a second with 512 clients, 77,249 with 1,024 and 47,430 with 4,096. **That is 61% of the peak,** against a target of 90%.
Misses stayed at 0.14 and half the cores were idle, so the cache was not thrashing. The likely cause showed afterwards, with 4,096 clients on the small ledger: the applier's threads waited 33 ms
for pages in a round, against 0.01 ms in the run above. [Which pages those were](applier-waits.md) was found later. At full size, and before these changes, the same
scenario had kept 96% of a far lower peak of 32,228.

    scripts/benchmark.py --riders 50000 --rides 600 --uuid-keys --cache-mb 38 --up '--storage-cache-mb 64' --warmup 15 --seconds 150 steady@40000

## What to try next
The writer's own filters of random leaves may take a third of its cache while its inner pages are being packed, and spare only about one probe in ten.
A leaf that a split has made could get its filter from the record that formats it.
