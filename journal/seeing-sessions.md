# Seeing what sessions do

**Decision.** A statement counts in its session's memory, and adds that to its thread's totals when it ends. Only readers add the threads up.
Lock waits are sampled once a second. The log has no string of any statement.

## The problem
In a trial as a payments team would run it, one idle transaction held a city's account, and payments stopped for 80 s. `status` and the console said healthy,
no alert was pending, nothing was logged, and `pg_locks` showed 32 waiters but no holder. After a wrong `DELETE`, nothing said what time to restore to.

## Where counts live
A cache line that moves between cores costs about 230 ns on the machine at hand, and a payment has thirteen events on three tables to count.

| Option | Outcome |
|---|---|
| Shared counters for each table and statement | Not built: five lines that every core writes would be over 1 µs a payment |
| Totals in each session | Not built: 10,000 sessions would each keep their statements, and be cold when they ran |
| Four trees in the session, and totals for each thread | Chosen. It takes two uncontended locks for a transaction of one statement |

Pages and temporary bytes are counted in a thread-local that the connection swaps in for each poll, so no handle is passed down through the trees.
The same place holds the reason why the task last returned pending, which is the wait event. A parallel worker's counts join its session's when its piece is taken.
At first a payment showed no hits at all, since its descents are made together, ahead of its statements, on a path that was not counted.

Tables are counted by tree, since a scan of a partition knows nothing else of it. So `TRUNCATE` restarts a table's counts, which PostgreSQL's does not.
A statement's id is a hash of its tokens, made once when it is compiled. PostgreSQL hashes the bound tree, and so tells apart tables of one name in two schemas.

## When a blocker is a stall
| Rule | Why not |
|---|---|
| Some wait has lasted three seconds | Clients with a `lock_timeout` never wait that long, and are stopped all the same |
| Many sessions wait | A busy row has a queue all day, behind holders that keep changing |
| Many wait behind one holder, of any lock | Programs that elect a leader by an advisory lock would be degraded for good |

The rule is three waiters behind one transaction in three samples, without waits for sessions' advisory locks. A sample takes one blocker for each waiter,
since all pairs would be 50 million for a queue of 10,000. `pg_blocking_pids` gives them all for one waiter. The generated schedules now take a session
for waiting only if it names a blocker.

## Keeping passwords out of the log
The first design logged a statement as written, unless it was about a role or had a word such as `password` or `crypt`. Within the hour it needed cases for
subscriptions, URLs and `EXECUTE`. Then a test that was already there failed: it casts the cluster's password to `int`, and looks for it in the log.
No list of words can know what a string is. So all strings are hidden, and the list is gone. The price is that the log has no function's body, and that a slow
statement cannot always be repeated from it. Numbers stay, so `DELETE … WHERE id > 10` still reads as it was.

The defaults differ from PostgreSQL's, which log little: nobody turns a log on before the mistake that it would have explained. Errors are limited to 100 a second.
Logins and DDL are not, since a flood could then hide the line that matters. At first a thread waited for each line to be written, for up to 50 ms,
and sessions' lines could fill the queue, so that the node's own were dropped. Now nobody waits for a session's line, and they leave 1 MB free. A crash can lose the last few.
No gain in speed was shown: with a slow reader and 200 long lines a second, on a busy machine, four clients made 745 commits a second before and 630 after, in one run each.

## postgres_exporter
It drops all of `pg_stat_database` if one column that it reads is null, which is why hits and temporary files are counted. Its `wal` collector fails on an empty
`pg_ls_waldir()`, since the sum of no sizes is null. At first we refused the function, but then the stock exporter logged an error at each scrape.
It now lists one placeholder of 0 bytes. The size is true, and the exporter's count of one segment is not.

## What it costs
These are `quick` builds on a 32-core machine whose load average was 80 to 200, so every figure is several times what a quiet machine gives. Clusters of both builds ran side by side,
each with 64 clients, for 25 s. "Without" is the same tree, built the same way, with the counting taken out of the request's path.

| Load | The writer's CPU for a payment without, µs | With, µs | Change |
|---|---|---|---|
| 8,000 a second, which all kept up with; the mean of two clusters each | 140.5; 99.3; 66.6; 64.7 | 140.0; 100.8; 66.9; 63.6 | −0.3%; +1.5%; +0.5%; −1.8% |
| 25,000 a second, which they did not always keep up with; one cluster each | 57.5; 61.3; 46.5; 49.7 | 60.6; 52.3; 52.2; 48.0 | +5%; −15%; +12%; −3% |

In a profile, the counting functions have 0.6% of the writer's samples, not including what is inlined. So the cost is probably about 1%, but two clusters of one build differed by up to 10%,
and **a bound of 3% has not been shown on a quiet machine.**

A first series ran against a binary from before the change, and gave −3% to +9% in nine runs, with a median of +3.5%. That binary had been built by another command, and perhaps with other features,
which is why the series above was made. Its profile differed by about 1% of the samples. The gap was not otherwise explained.

Under a load of 500 payments a second, `status` named an idle transaction 3.2 s after it took a city's account.
