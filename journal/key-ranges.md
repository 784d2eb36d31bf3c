# One way to split work by key range

**Decision.** A splitter cuts a range of keys into pieces as it goes, from inner pages alone. Workers only read, the session takes their
results in key order, and it does a failed piece again itself. Queries, index builds, validation, rewrites and `verify` all use it. `COPY` uses its workers.

**Problem.** All long work ran on one core. At f064343c a scan read 150 MB/s, a concurrent index build did 122,000 rows a second,
`verify` with one index 26,000, and a restore 340,000. The targets were 1.5 GB/s and 3 million rows a second.

**Roofline.** One core scans 160 MB/s, so 32 could do 5 GB/s. In a profile of a cold scan, workers had half of all the CPU, and storage and the
network the rest. So about 2.5 GB/s is the most that one machine with all the nodes could give.

## Options
These were weighed by argument, and only the chosen ones were built.

| Question | Chosen | Against the other |
|---|---|---|
| When to divide a query | Its scan ends early once it has worked for a while | A plan node needs an estimate, and makes short runs of a shared plan pay |
| In what order to take results | The keys' | Any order changes float sums, `string_agg`, ties, and which error comes first |
| Partial aggregates | Rows of states, which the same operators read | Merging hash tables needs a second way to spill |
| Own writes | Each worker gets a copy, up to 2 MB | Sharing them puts a lock on every payment's writes |
| A concurrent build | Fill the tree unseen, then mend the differences | Entering each row reads a leaf for each; keeping the first snapshot holds all the log |
| Finding differences, also in `verify` | Sums of hashes in buckets, then look-ups for the buckets that differ | A sort and a merge need one snapshot, and a file as large as the index |

[The entry on `verify`](verify.md) rejected hashes, as they need one snapshot and name no row. With buckets neither holds: a changed row only costs a few look-ups.

## Measured
`scripts/benchmark_ranges.py`, with the switches of commit a750d24c: release, a quiet machine of 32 cores with every node on it, one run each.
The table was about nine times the writer's cache, and storage's files were in the kernel's. Times include starting `psql`.

| Seconds | 4 million rows, 124 MB | 40 million, 1,208 MB | Hours at 4 TB of such rows, extrapolated |
|---|---|---|---|
| Scan with an aggregate, alone | 0.80 | 7.54 | 6.9 |
| With 2, 4, 8, 16 workers | 0.54, 0.39, 0.30, 0.22 | 5.05, 3.04, 2.17, 1.42 | |
| With 32 | 0.20 | **0.97, or 1.25 GB/s** | 0.9 |
| 1,000 groups, alone; with workers | 0.94; 0.26 | 8.96; 1.22 | 1.1 |
| A join, alone; with workers | 1.23; 0.24 | 15.77; 1.54 | 1.4 |
| Validating a `CHECK` | 0.22 | 1.20 | 1.1 |
| `COPY` into a table without a key, alone; with workers | 14.05; 5.60 | not run; 46.39 | 43 |
| `ADD PRIMARY KEY`, direct loader | 2.04 | 15.87 | 15 |
| `CREATE INDEX`, buffered loader; direct loader | 3.82; 1.86 | not run | |

The buffered loader makes ordinary writes of the sorted rows. The direct one hands them to the applier, in larger spills while nobody else commits.

TPC-H at scale 1, cached, with plans that used no statistics. A query was stopped at 5 s. Every query that finished both ways printed the same.

| Query | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Alone | >5 | 0.22 | >5 | 0.36 | 3.92 | 1.50 | >5 | 1.67 | 3.04 | 0.82 | 0.20 |
| Workers | 0.95 | 0.08 | 0.23 | 0.12 | 0.25 | 0.18 | 0.81 | 0.27 | 0.64 | 0.28 | 0.22 |

| Query | 12 | 13 | 14 | 15 | 16 | 17 | 18 | 19 | 20 | 21 | 22 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Alone | 2.88 | 2.16 | 0.38 | 1.03 | 0.73 | 0.31 | 1.31 | >5 | 0.31 | 4.20 | 0.29 |
| Workers | 0.30 | 1.49 | 0.16 | 0.27 | 0.64 | 0.14 | 0.45 | >5 | 0.33 | 0.45 | 0.12 |

The quiet runs reached their time limit before the remaining jobs. These are from `quick` builds, side by side on a machine with a load average of 100,
so only their ratios mean anything. The table had 2 million rows, the cache 16 MB, and the loader was the direct one.

| | dc51cbb9 | Divided | Payments' p99 at 3,000 a second: alone; beside it |
|---|---|---|---|
| Scan | | 0.57 s | 18.6; 19.7 ms |
| `CREATE INDEX` | 3.69 s | 1.58 s | |
| `CREATE INDEX CONCURRENTLY` | 21.76 s | 3.59 s | 18.6; 17.4 ms |
| `verify`, one index | unfinished after 20 s | 2.88 s | 12.5; 18.4 ms |

## What missed, and wrong guesses
- **No target was shown to be met.** Scans reach half of the roofline. An index builds at 2.1 million rows a second, and one stream of a restore at 0.64 million.
  Merging, inserting and the applier are still serial. Workers that build whole leaves would be the next step.
- A quarter of the cores on a busy writer is a guess, since its race was among the jobs that were cut off.
- We took any built-in function that is not volatile as safe to run ahead. Forcing workers on every recorded script found a loop that changes the time zone between two rows.
- Removing a stale unique entry under its row's lock could have made a client the victim of a deadlock. It takes the entry's lock instead.
- We took pieces to be short. But a built-in function never yields: ten sessions with a slow `LIKE` kept every thread, and another's scan of 0.1 s was
  unfinished after 6 s. A session now takes back pieces that get no thread. A thread for each worker would have let hundreds compete with commits.
- Bounding each worker's output did not bound its memory. A query with a value of 60 MB in each row used up a budget of 1 GB, and other sessions failed.
  Workers now fail at half of the budget.
- A write without `RETURNING` runs on the short path that payments take, which starts no workers, though `EXPLAIN ANALYZE` of the same write does.
- `DELETE` with three secondary indexes has a flat profile: searches, the index of own writes, and spilling. It needs its entries sorted first, which was not built.
