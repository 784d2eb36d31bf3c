# Statistics from the trees

**Decision.** Statistics are a sample of 2,048 rows that each node takes for itself from a table's tree, and keeps in memory. A statement is still
compiled [without them](plans-without-statistics.md). If that plan met a choice, the statement keeps its bound form, and is planned again from it when it runs.

**Problem.** Comparisons with PostgreSQL found ordinary queries that took from 30 times as long to for ever: an index used for a value in 99.9% of rows, an `EXISTS` whose inside
was the selective part, `7 IS NULL OR id = 7`, a join whose equality was in each arm of an `OR`, and any correlated subquery that no index served.
Not all were for want of statistics. The last three needed a rewrite or an operator.

## Options
Only the chosen one of each was built.

| Question | Rejected | Chosen |
|---|---|---|
| Where statistics live | In the catalog, written by the writer. Each refresh would be a commit that drops every cached plan on every node, and needs a daemon | In each node's memory. A level of a tree is sampled from the level above, so 256 leaves cost at most 256 reads for each level, at any size |
| What they are | Histograms and lists of common values. Each kind of condition needs its own estimator, and columns are taken to be independent | The rows themselves, on which conditions are evaluated. Distinct keys are counted in 32 leaves of each index, since a sample of a huge table sees no value twice |
| How a cached plan learns | A version of the statistics in each cache's key. There are three caches, and some callers cannot compile again | The compiled statement holds its second plan. It descends each table's inner pages in its first 16 runs, and then at most every 10 ms or 256 runs |
| `$1 IS NULL OR id = $1` | A branch for each case, which doubles with each optional filter | A plan for the run's values. After eight in a row that match the general plan and are cheap, the values are ignored |
| A correlated subquery with no index | Rewriting it as a join. That needs a rule for each of `EXISTS`, `IN`, aggregates and limits, with traps over nulls and empty groups | Its scan becomes a hash table on the third run, as SQLite's automatic index does. The subquery is untouched |
| Locks and functions that write | Proving each new plan safe | Such statements keep their first plan. Locks [later got statistics](statistics-under-locks-and-policies.md) |

A condition that no sampled row passes gets two estimates. An index is costed as if it passed nearly one row in 4,000, and a join's order as if it passed few,
because look-ups can change to hashing as they run and a scan cannot change back.

## Measured
On 2027-01-08, with `scripts/compare_queries.py` and `workloads/reports`. **These are hints:** ours was a `quick` build, each figure is the better of at most two runs, and the 32 cores had a load average of 60 to 200.
PostgreSQL 18 had the same indexes, `VACUUM ANALYZE`, 2 GB of buffers, 64 MB of `work_mem` and a `random_page_cost` of 1.1. Every answer was the same.

**TPC-H at scale 1** misses the target of 0.5 times PostgreSQL's time at the median, and 2 at worst. With no workers on either side, the ratio of CPU time has a median of 1.22, and is 3.78 at worst.
The worst are mostly plain scans, which decode every needed column before they test any. With workers, on a machine that had no idle core for them, the ratio of elapsed time was 1.99 and 3.57.

| Query | Ours, CPU ms | PostgreSQL | Query | Ours, CPU ms | PostgreSQL |
|---|---|---|---|---|---|
| Q1 | 8,495 | 4,171 | Q12 | 2,421 | 1,082 |
| Q2 | 386 | 409 | Q13 | 2,483 | 1,850 |
| Q3 | 1,588 | 1,321 | Q14 | 361 | 273 |
| Q4 | 500 | 447 | Q15 | 1,265 | 679 |
| Q5 | 652 | 1,055 | Q16 | 391 | 435 |
| Q6 | 2,027 | 537 | Q17 | 110 | 973 |
| Q7 | 895 | 1,246 | Q18 | 2,365 | 4,300 |
| Q8 | 395 | 481 | Q19 | 143 | 117 |
| Q9 | 2,452 | 3,489 | Q20 | 353 | 356 |
| Q10 | 947 | 671 | Q21 | 1,734 | 1,324 |
| Q11 | 191 | 127 | Q22 | 268 | 109 |

Each of these shows one change by itself. "Before" is elapsed time, and the other columns are CPU time, of a session's first statement.

| Change | Query | Before, ms | After, ms | PostgreSQL, ms |
|---|---|---|---|---|
| Simplifying conditions | `optional_filter` | Not run | 1.1 | 1.4 |
| Taking an equality out of an `OR` | `equality_in_each_arm` | Not run | 20 | 13 |
| Keeping look-ups where there is no key to hash | `join_on_or` | Not run | 160 | 116 |
| Hashing a subquery's scan | `exists_under_or`; `count_without_index` | Not run | 95; 62 | 20; 562 |
| Costing an index from the sample | `common_value` | Not run | 336 | 205 |
| Starting an `EXISTS` from inside | `selective_exists` | Not run | 2.1 | 3.6 |
| Passing a limit through a grouping | `distinct_page`; `annotated_page` | 655; 644 | 2.7; 2.7 | 3.1; 6.6 |
| An index for `(a, b) IN (SELECT …)` | `pairs_in_subquery` | 380 | 8.9 | 18 |
| Dropping an unread left join | `count_over_unused_join` | 658 | 191 | 47 |
| Making a left join last | `filter_after_left_join` | 334 | 16 | 31 |

The last four mend the worst of the thirty queries in `applications.sql`, which were first run after the rest was built. The worst of all that folder's queries are now `rollup` and `exists_under_or`, at nearly five times.

**A subquery within a subquery,** which reads only the outermost row, was mended later. These are elapsed times without workers, the better of two runs at a load of about 45.
"Before" is a release build, and "after" a `quick` one. The second query still scans its middle table for each outermost row, as PostgreSQL does, and makes a future for each test.

| Change | Query | Before, ms | After, ms | PostgreSQL, ms |
|---|---|---|---|---|
| Starting such an `EXISTS` from inside | `exists_within_subquery` | 7,314 | 4.2 | 8.4 |
| Keeping such an `IN`'s rows while that row stays | `in_within_subquery` | 2,902 | 424 | 40 |

**Simple statements,** in a routine's loop, are the best of 15 alternating rounds. Two shorter trials had outliers of up to twice these.

| Statement | Compiled and run: before, CPU µs | After | Only run: before | After |
|---|---|---|---|---|
| `SELECT` by primary key | 27 | 26 | 2.0 | 1.6 |
| `UPDATE` by primary key | 29 | 29 | Not run | Not run |
| A page in an index's order | 39 | 40 | 4.8 | 4.5 |
| `SELECT` by an index that is not unique | 29 | 56 | 4.4 | 4.2 |

Only the last has a choice, and so is planned twice. It took 77 µs while its value was still tested on a sample that had no common values.

## Wrong guesses
- That an acknowledged commit is in the writer's pages. A batch can be durable before its pages are published, so `ANALYZE` after a load sometimes found no rows. Sampling now waits for that.
- That looking at a table's size is free. On a cold table its one leaf was a miss before every run, so the look now stops above a leaf that is not cached.
- That PostgreSQL would serve as the oracle for guards. It takes `9 / a = 1` out of both arms of an `OR`, ahead of `a <> 0`, and fails. We leave it in place.
- That estimates are harmless. One from a sample tells whether any sampled row passes a condition, so a statement that reads a `security_barrier` view gets none.
- That which index is used cannot show. `kind = (SELECT …) AND value::int > 5` worked while an index on `kind` served it, and failed once the sample showed that kind to be common.
  Conditions that cannot fail are now tested first, then those by which an index could seek, and then the rest. A guard that is a join, or an `IN` that becomes one, still depends on the plan.
- That the oldest sample should make room. With look-ups in 120 tables in turn, each took a sample, and their median rose from 0.54 to 5.2 ms. A sample in use now keeps its room, and the medians are 0.77 and 0.79 ms.
- That a rough size is steady. It goes by one leaf, so a table with random keys was sampled 43 times while it grew from 4,000 rows to 7,000. For ten seconds it now takes a factor of 2.5, which left 5 samples.
- That copying cells is cheap. `ANALYZE` of a cached table with narrow rows took 15.5 ms, and takes 2.0 ms now that it copies whole leaves.
- That `LIKE` is quick. With a pattern of 400 characters, a look-up of two rows took 1.5 s to plan. Large operands are now guessed at.

## Not done
A sample is taken within a statement, which waits for its reads. No statement of Farepath's payments or look-ups takes one, and a test holds that.
Costs ignore the cache and the workers. An `OR` across two tables reads both whole, and `ROLLUP` copies each row for each of its sets. No table of more than six million rows was sampled.
