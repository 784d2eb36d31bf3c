# Reading less than the whole table

**Decision.** Five kinds of ordinary query each get an operator or a kind of range, and none gets a rewrite.

| Kind | How |
|---|---|
| `(a, b) IN (…)`, two `IN` lists, an index's second key alone | A range's terms may be arrays that are read in step, further lists, or every value that the tree has |
| A first page whose index gives only the first keys | A sort of ties. A limit also passes through `DISTINCT ON` and windows, and a bound on a rank ends its window |
| A frame whose start moves | Two stacks of partial aggregates |
| A join by a range | A hash join sorts each key's rows by their low ends, and notes the highest high end so far |
| One name in the catalog | A catalog is given the oid or the name, and computes that object's rows alone |

**Problem.** On a million payments, these took from 200 to 28,000 times PostgreSQL's time. `EXPLAIN` showed a whole table read, or a whole frame summed, for each.

## Options
Only the chosen one of each was built, except for the join.

| Question | Rejected | Chosen |
|---|---|---|
| Long lists of pairs | Rewriting them as a join with `VALUES`. That loses the index's order, and so the order of locks, and needs a sort | One scan, whose keys are sorted. It replaces the split into a scan for each arm too, which was quadratic |
| Two lists | All combinations, of which two lists of 10,000 have 100 million | Only if all but the longest have at most 32 combinations |
| Sliding frames | Subtracting the rows that leave, as PostgreSQL does. That does nothing for `min` and `max`, and a decimal sum must forget the scale of a row that left | Merging, which the parallel aggregates already had. Exact variances learnt to merge for it |
| Joins by a range | Look-ups by `(currency, since)`, as PostgreSQL makes them. We built this first, by charging a hash join for the pairs that fail. Each look-up still reads all the earlier rates | The search in memory. Look-ups remain for few rows, for sides that do not fit, and without statistics |
| The catalog | Caching each catalog's rows with an index. They depend on the role and the search path, and DDL would rebuild them all | The maps that name resolution already has. A statement keeps the catalog of its first read, or a loop over `pg_class` would see its own DDL in later look-ups |

## Measured
With `scripts/benchmark_plans.py`, on a machine of 32 cores with a load average of 60 to 90, so **these are hints**. "Before" is a release build, and "after" a `quick` one. Each row has one change by itself.
There `SELECT 1` took 0.4 to 0.6 ms, against PostgreSQL 18's 0.12, since our loops nap on a crowded machine. That is most of each small figure. Every answer was the same.

| Change | Case | Before, ms | After, ms | PostgreSQL, ms |
|---|---|---|---|---|
| Arrays in step | `pairs-48-control`; `pairs-49`; `pairs-1000` | 6.4; 193; 7,248 | 0.93; 1.1; 33 | 0.93; 0.78; 30 |
| The same from a subquery | `pairs-values-control`, execution alone | 19 | 7.9 | Not taken |
| Further lists | `two-lists` | 65 | 0.84 | 0.29 |
| Skipping | `skip-scan` | 995 | 0.81 | 0.27 |
| Deciding `coalesce` | `optional-filter` | 187 | 0.53 | 0.29 |
| Sorting ties | `page-tie`; `page-mixed`; `page-join`; `page-union` | 637; 539; 18,831; 368 | 1.2; 0.95; 1.5; 1.2 | 0.37; 0.36; 0.49; 0.45 |
| Ending a window | `page-numbered` | 448 | 0.98 | 0.46 |
| Two stacks | `window-30-days`; `window-to-end` | 8,318; 9,745 | 55; 40 | 34; 23 |
| Charging for pairs that fail | `rate-join`; `rate-join-midyear` | 4,423; 1,126 | 24; 481 | 14; 210 |
| Searching by a range, after that | The same | 24; 481 | 22; 18 | 13; 208 |
| Keys for catalogs | `catalog-function`; `-table`; `-columns`; `-in-function` | 4.0; 3.0; 18; 4.0 | 0.007; 0.009; 0.024; 0.011 | 0.003; 0.004; 0.005; 0.002 |

We then wrote 31 more queries, to which nothing had been tuned. Four took over 20 times PostgreSQL's time, and were fixed.

| Query | Before, ms | After, ms | PostgreSQL, ms |
|---|---|---|---|
| The first 20 rows of a `lag` over two million | 861 | 0.80 | 0.45 |
| A moving standard deviation over 1,000 rows | 1,563 | 56 | 15 |
| `DISTINCT ON` with a limit | 205 | 2.9 | 6.1 |
| One table's rows of `information_schema.columns` | 58 | 1.1 | 3.5 |

**The targets are not shown to be met.** Over the script's 33 cases the median went from 548 times PostgreSQL's time to 2.4, and was 2.6 at a load of 140. The targets are under 1 at the median, and 2 at worst.
The round trip alone is over three times PostgreSQL's on that machine, so only a quiet one can tell.

## Where the time goes now
- The sliding windows cost little more than their control, a running sum. Half of that is the 34,000 look-ups from the index into the table, at about 0.7 µs each, where PostgreSQL goes straight to a heap page.
- A thousand pairs take 6 ms to run, and over twice that to bind and plan. The largest part is choosing the operator `=` 2,000 times.
- **The catalog misses the target of twice PostgreSQL's time.** A look-up builds every column of its rows, and opens a portal. PostgreSQL also computes an immutable function once, when it plans, and we do so at each call.
- A `GROUP BY` of two million rows into 18,000 groups took 3.4 times PostgreSQL's time. The workers scan in 63 ms of its 490. A piece has at most 256 leaves, so it holds few rows for each group, and the leader
  merges nearly as many partial rows as the table has. Workers would have to keep their groups from one piece to the next. That is not done, and neither is a faster large `DELETE`.

## Tests
`differential::generated::no_short_cut…` sends 7,200 statements of these shapes to both servers, over plain, descending and partial, partitioned and secured tables, each with and without statistics.
It failed for each of six planted bugs: a pair out of step, a sort that did not wait for ties, a reach that was not carried, stacks kept across partitions, a window that did not look ahead, and a backward skip that ended early.
The server's `short_cuts` tests count the rows that each kind reads.

A model that had not written this then compared about 17,000 random statements over 20 types with PostgreSQL 18, and 3,500 steps of prepared statements among changes of policies, roles and indexes.
It also tried 136 cases of write skew, queues with eight workers, and the plans of two tables that differ only in hidden rows. It found two bugs, both in the catalogs' keys: W9320 and W9321.
Groups of calls refuse lists of rows, several lists, skipping and windows, so those calls run singly.

## Wrong guesses
- That a range join needs only its look-ups. The report had timed the start of the year, where there are few earlier rates.
- That `min` over a `RANGE` frame has one right answer. It may give `1` or `1.0`, by the order of peers, which is open. The generated test compares scales only where the order is full.

## Not done
A frame with `EXCLUDE`, and sums of floats or intervals, are still summed afresh. One early period that never ends makes the search of a range start from it. A join by a range is still guessed to give far too many rows.
A catalog takes one key, and no list of them. An oid from an outer row is looked up each time, so 50,000 look-ups in `pg_type` take about four times as long as the hash table did.

Two first pages of joins, over data that was clustered unfavourably, now choose an incremental sort, and took about 2.5 times as long as before, once the builds' difference is allowed for.
The estimate of a join by look-ups also ignores the inner filter. Neither is fixed.
