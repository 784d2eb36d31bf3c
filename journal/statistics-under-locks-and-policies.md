# Statistics under locks and policies, and plans for rare values

**Decision.** A statement that locks rows has statistics beneath its locks, and nowhere else. A table under policies has the statistics of the sampled rows that
the policies show. A statement stops planning for its parameters' values class by class, where a class is how common those values are in the sample.

**Problem.** [Statistics](statistics.md) were off for any statement with `FOR UPDATE` or a policy, so such a statement took whichever index had an equality. A job queue then sorted its whole backlog
for each claim, and got slower as it fell behind. Apart from that, eight runs with a common status made a statement ignore its values for good, and `plan_cache_mode` did nothing.
Public reports of trouble with PostgreSQL, replayed on a million payments, showed all three.

## Options
Only the chosen one of each was built.

| Question | Rejected | Chosen |
|---|---|---|
| Locks | Statistics for the whole statement. The operators above a lock decide how often it runs and how far it is read, so a claim of ten jobs could lock more as its table grew | Statistics beneath the lock alone. Its input is planned twice, and the operators above go by the first plan's rows, cost and order, so they never change |
| | Statistics only if the lock is at the top. That misses `UPDATE … WHERE id IN (SELECT … FOR UPDATE)`, which is how queues are written | |
| Policies | PostgreSQL's rule: all the statistics, for leakproof operators. `EXPLAIN`, and even the order of rows, then tells how many hidden rows pass `salary > x`, and we promise that estimates do not | The policies are tested on the sample first. The planner gets the rows that pass, and their share of the table |
| | Only sizes and numbers of distinct values. A rare status would then walk the index of the order, where the first plan had been right | |
| | An operator that tries one index and gives up for the other. It needs scans that can be suspended between two rows that fail | |
| Plans gone bad | Planning again after a run that read far more than its estimate. The bad run is still paid for, and again after each eight good ones | A binary search of the sample for each value. Counts within a factor of four make one class, and each class has its own eight trials |

A policy's parts that read no row, such as `current_setting('app.tenant')::int`, are computed for each run, and a statement keeps a plan for each of 16 sets of their values.
With thousands of tenants, none has 32 rows of the sample. Each then gets the first plan, which is right, since an index that begins with the tenant is selective.

## Measured
With `scripts/benchmark_plans.py`, on a machine of 32 cores with a load average of 60 to 90, so **these are hints**. "Before" is a release build, and "after" a `quick` one. Each row has one change by itself.
There `SELECT 1` took 0.4 to 0.6 ms, against PostgreSQL 18's 0.12, since our loops nap on a crowded machine. That is most of each small figure.

| Change | Case | Before, ms | After, ms | PostgreSQL, ms |
|---|---|---|---|---|
| Statistics beneath locks | `lock-oldest`; `lock-hour`; `lock-payer` | 1,333; 1,214; 230 | 0.77; 1.6; 1.1 | 0.27; 0.78; 0.35 |
| | `queue-two-indexes`; `queue-by-id`, between jobs | 82; 34 | 0.72; 0.67 | 0.11; 0.11 |
| Statistics of visible rows | `policy-oldest` | 2,574 | 0.69 | 0.29 |
| Planning for a rare value | `rare-after-common` | 1,560 | 0.92 | 0.27 |

**The queue misses the target of twice PostgreSQL's time.** It now equals its control, whose one partial index leaves no choice, at 0.70 ms. Each job is three commits, and the claim took as long as
the plain `INSERT` beside it, 3.4 ms. So what remains is a commit on six crowded copies against one on a lone server in memory, and no plan can change it.

**The cost.** A locking read by an index that is not unique is now planned three times when it is compiled, where it was planned once. That took it from about 160 to 225 µs on that machine, once for each cached statement.
A read or a write by a whole key does the same work as before. Alternating rounds of such statements differed by up to a tenth either way, which is within that machine's noise.

## Wrong guesses
- That comparing `EXPLAIN` for a hidden and an absent value, under three tenants, tests the plans that are kept for each. A planted bug that gave every tenant the first one's plan passed it, since each `EXPLAIN` was compiled anew. A second test now alternates tenants on one prepared statement.

## Not done
A policy with a subquery, a user's function or `now()` still rules statistics out, and so does a `security_barrier` view. A subquery in the conditions of a locking query keeps its first plan.
Two values that are equally common share a class even if one lies early in an index's order and the other late, and nothing watches what a run really reads.
