# Random keys: probes that leave together, and parents that stay

**Decision.** The probe stays the one proof that needs no order of keys. A group's probes leave as one request, from its first descent. Inserts in a large volume always probe.
Parents are packed before any is dropped. A replica fetches a look-up's pages while it waits for the writer's word. **No proof was deleted, and no target has been shown to be met.**

## Why a payment needs four probes
It inserts four unique keys, the payment's and three entries', and with a random id each goes to another cold leaf. That is the 3.8; the writer's filters proved the rest.
No structure on the writer can do much better. A payment takes 82 bytes of pages, so a cache of a sixty-fourth has 2.6 bits for each key, and the parents need most of that.
A filter of 2.6 bits a key lets three keys in ten through, so three payments in four would still wait for storage.

So the least is **one round trip before the commit's own**, and the probes of a payment already shared one. It took three in series when a parent was not cached. The group read the parent, found it
newer than its snapshot, read it again as of that snapshot for each key, and only then probed. That second read counts as a miss but not as an inner one. It would explain why
[groups missed 0.60 pages, a third of them inner,](cold-keys.md) where single calls missed 0.09: they take a new snapshot for each statement. We saw the same proportion here, 0.44 and 0.13, but did not count the second reads themselves.

## The race
One virtual machine with 32 EPYC cores, real fsync, TLS, and a release build with thin LTO. Each ledger had 20,000 riders with 600 rides, or 1 GB, and caches of 15 MB (27 with UUID keys). 1,000 plain clients offered
60,000 payments a second, beside 50,000 look-ups. A row is one run of 6 s, in the order given, and the first of each ledger began just after its start. **The host withheld up to 7 cores, and that explains more of the waits than any switch does.**
The switches are in 42168f51, whose `scripts/race_proofs.sh` repeats this.

| Keys | Variant | Made | p50; p99, ms | Writer's µs | Probes | Misses; inner | Unpacks | Cores withheld |
|---|---|---|---|---|---|---|---|---|
| Random | Probes together, no filters | 44,600 | Behind | 124 | 3.9 | 0.040; 0 | 0.14 | 2.5 |
| | The same again | 45,900 | Behind | 126 | 4.0 | 0.080; 0 | 0.03 | 5.5 |
| | As before: one by one, with filters, and windows for any key | 36,200 | Behind | 198 | 3.9 | 0.158; 0.066 | 0.86 | 4.1 |
| Eight ranges | No filters, no windows | 50,200 | Behind | 112 | 1.78 | 0.034; 0 | 0.16 | 7.2 |
| | No filters | 59,800 | 9.0; 18.7 | 130 | 1.67 | 0.036; 0 | 0.20 | 0.8 |
| | All four proofs | 60,100 | 7.5; 14.6 | 125 | 1.61 | 0.025; 0 | 0.02 | 0.2 |
| Rising | No filters, no windows | 59,800 | 16.4; 169 | 128 | 0.380 | 0.039; 0 | 0.87 | 3.5 |
| | No filters | 59,900 | 7.3; 17.9 | 111 | 0.009 | 0.021; 0 | 0.48 | 3.1 |
| | All four proofs | 60,100 | 4.7; 7.4 | 90 | 0.002 | 0.007; 0 | 0.10 | 0.1 |
| UUID index | No filters | 60,000 | 8.1; 18.0 | 141 | 1.02 | 0.048; 0 | 0.33 | 0.5 |
| | The same again | 59,900 | 165; 549 | 130 | 1.03 | 0.045; 0 | 0.36 | 3.1 |
| | As before | 59,900 | 11.5; 30.7 | 141 | 0.86 | 0.041; 0 | 0.15 | 1.4 |

**Wrong guess: that cheap probes would make filters and windows needless.** The counts do not depend on the host. Without windows, rising keys took forty times the probes. Filters spared few probes, but
without them leaves that were read only to be split were packed, and unpacked again: five to ten times the unpacks. A rule that drops such leaves without a filter might let filters go. It was not built.
The runs were too short for filters to reach their steady state, and the changes were not timed one by one.

## What the writer's time was
Offered 150,000 a second, the random ledger made 51,000, with only 12 cores busy and a probe of 31 ms. **A quarter of the writer's CPU was the cache's clock,** packing and unpacking were 4%, and all the
code of probes was under 5%. Whoever receives a page makes room for it, so the clock ran on the threads that also deliver the answers to probes. That was the queue.

The clock spun because the parents had nearly outgrown their share. They double when they first split after a bulk load, and a window doubles a cell again.

| Fault | Now |
|---|---|
| Frames did not age while leaves were down to their share. So no parent was ever found idle, and none was packed. | Parents that are too many age in any pass, and one pass without a use makes one idle. |
| An unpacked parent was counted only by the next pass. The rest of a pass found nothing to free, at 1,024 buckets for each try. | It is counted at once. |
| Those futile passes aged the packed parents, and dropped them within 64. | Packed parents are spared until they take half of the cache. |
| Pages that open transactions retain were charged up to an eighth of the cache. With the parents' and leaves' shares, that came to more than all of it. | A crowded cache is not charged for them. |
| Filters kept a sixth to a third of the cache, ahead of parents. | They get a sixteenth while parents are short of room. |
| A late key gave its leaf a window, which could not cover it. | Only a key that rises does. |

**These changes were not timed on a quiet machine.** These runs are from a shared one at a load average over 100, with unoptimised SQL, so only the counts mean anything.
They had the random ledger, groups always on, and 4,000 payments a second on 16 pipelined connections. Each is one run. "Before" also has the second read of a parent.

| Cache | | Misses a payment; inner | Splits | Unpacks | Waits | The clock's share of the writer |
|---|---|---|---|---|---|---|
| 6 MB | Before | 0.74; 0.62 | 0.03 | 0.9 | 1.15 | 5.2% |
| | After, with retained pages still charged | 0.22; 0.04 | 0.06 | 2.8 | 0.23 | 8.7% |
| 8 MB | Before | 0.23; 0.085 | 0.04 | 0.7 | 0.52 | 3.8% |
| | After | **0.094; 0** | 0.08 | 0.7 | 0.15 | **0.2%** |

In the last row nearly every miss is for a split. In the one before it, the misses that are neither splits nor inner are as many as the inner ones, as second reads would be.
**Wrong guess: that the first three would stop the spinning.** The second row showed that they had not, and led to the fourth. In the engine's test, whose parents fit only if some are packed,
2,000 inserts missed about 300 parents before, and none after.

## When to probe
One score for all leaves, whether packing them pays, also decided whether inserts probe. It counts a leaf that is wanted while its ghost lasts as a return, and pays at one return in four. A UUID index
of a few dozen times the cache comes near that by chance, and the writer was seen to stop probing for minutes, at 0.63 reads a payment. A replica's look-ups do the same to a new writer: in the engine's test
it made no probe in its first ten inserts. The score's bound grows with the cache, so with 64 GB it would have read some million leaves first.

Inserts now probe whenever the volume is over sixteen times the cache. A leaf is read once it has come back three times, where once had been enough.

## Which copy is read
A group's probes already go to one home among its six copies, and 400 groups spread those evenly. Page reads kept to the reader's zone, which is why a node there took 3.5 times another's. With random keys they are mostly
for splits, after which the home reads the same leaf to renew its filter. So **while a node makes over four probes for each read, its reads go to the homes too.** Its commits then wait for other zones anyway.
Otherwise reads still prefer the near copies, and spill at 32 to 60 outstanding. This has a test of the rule, and was not timed.

We considered homes that are balanced greedily, and did not build them: one repaired copy would move many other groups' homes, and each loses its filters.

## What replicas wait for
`engine_freshness_wait_seconds` now tells the two waits apart. **Every look-up waits for the writer's word, and only a few for a page.** On loopback that word took 1.7 to 2.3 ms while the host left us our cores.
With `--round-trip-ms 2`, four replicas and 30,000 look-ups a second, it takes two round trips. Payments were overloaded in all three runs.

| | The word, mean ms | Waits for pages, a second | Misses a second | Look-ups' p50; p99 | Cores withheld |
|---|---|---|---|---|---|
| Pages are sent for first, and questions overlap after 1 ms | 8.9 | 626 | 2,708 | 9.5; 13.9 | 0.1 |
| They overlap after 2 ms | 11.6 | 276 | 2,196 | Behind | 2.1 |
| That, and pages are sent for after the word, as before | 13.7 | 1,895 | 1,932 | Behind | 5.6 |

So three misses in four or more now cost no wait. The gain of the shorter overlap cannot be told from the host's share.
**Wrong guess: that the shorter overlap was worth its packets.** On separate machines, 15 replicas' questions then added 23,000 packets a second to the writer's 38,000, and look-ups had a p99 of 52 ms. The 2 ms were not run there.
They are back, and while answers take over 8 ms, questions are spaced by a quarter of that time, up to 6 ms. In a test of the rule, answers of 14 ms halve the questions. That was not timed.
A plain client's rate is bounded by that wait: 1,500 of them need a mean of 15 ms for 100,000 a second, however idle the replicas are.

## At 4 TB, by arithmetic
| Structure | Size |
|---|---|
| Parents with summaries, for 49 billion payments with random ids | 26 to 37 bytes for each of 500 million leaves, or 16 GB when loaded and some 25 GB once they have split |
| A window | 36 bytes more for a leaf that has one |
| The writer's filters | At most a third of the cache, or a sixteenth beside such parents |
| Ghosts | 2 bytes for each bucket, or 32 MB for a cache of 64 GB |
| A group's probes | At most 2,048 under way, and 16 MB if all are answered with pages |
| Storage's filters | [290 GB in the fleet](cold-keys.md) |

## Evidence
The simulator's seeds from 390,000,000 now post entries in groups too, with rivals for the same keys, and its referee checks each key of a shared request against the log.

| Planted bug | Found by |
|---|---|
| A probe's answer is taken for a row that a commit has written since | The simulator, in its 17th seed, and a test of the engine |
| A page that answers one of many probes is lost | The simulator, in its first seed |
| The records in flight are not searched | The simulator, in its 17th seed, and a test of the engine |
| The leaf is chosen by a parent that is newer than the snapshot | **Not by the simulator** in 100 s. A test of the engine stages it, and fails with the bug. Its first three drafts did not, as the leaf was still cached. |

With none planted, 400 of those seeds passed. The writer was also killed once under 3,000 random payments a second, on the shared machine. Every acknowledged payment was found, and the p99 was back after 6 s, which says little there.

## What still stands in the way
- **None of the targets was measured at its size:** not the ten minutes, 150,000 or 250,000 a second, pipelined look-ups, old retries, or the seconds after a failover.
- A cold group runs its calls three times: to name the rows, to find which are cold, and for real. It waits for the slowest of its probes and reads.
- Pages are still installed, and room is made for them, on the threads that deliver the answers to probes.
- A pipelined connection on a replica reads no further requests while it waits for the word, so a request may wait for two.
- Under overload the writer took 1.3 to 1.6 GB beside a cache of 15 MB or less, before these changes. [Most of that is the allocator's](testing/saved-filters-and-cold-reads.md#the-overloaded-writers-memory).
- Only a prepared statement's pages are fetched before the word.

    scripts/benchmark.py --riders 100000 --rides 600 --loaders 3 --cache-mb 75 --keys random --lookups 50000 --warmup 30 --seconds 600 steady
    scripts/benchmark.py --riders 100000 --rides 600 --loaders 3 --cache-mb 75 --keys random --lookups 50000 --seconds 30 open-pipelined@150000 kill
