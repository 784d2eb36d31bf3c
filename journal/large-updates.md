# Updating many rows a leaf at a time

**Decision.** An `UPDATE` of many neighbouring rows locks them as a run, finds each in the slot after the last
one's, and goes through them in one loop with no futures. Each shortcut falls back on the general way for
any row that it cannot handle. The threshold for staging a commit stays at 16,384 rows.

## The problem

A batch that updated 40,000 accounts held their locks for about a quarter of a second. For each row that its scan
found, it made an entry in the lock table, descended from the root again, and passed through some ten nested
futures. In a profile the lock table had about 18% of the writer's time, and searching pages 11%.

## What was done, and what each step gave

`workloads/assorted/batch.pgbench`, with its commit, on `quick` builds. The machine had a load of 40 to 60 on 32
cores, so the writer's CPU time is the better figure. Each range is of two or three runs of 4 or 5 s.

| | Writer's CPU, ms | Mean wait, ms |
|---|---|---|
| Before | 93 to 100 | 91 to 143 |
| Locks in runs, and the next slot first | 65 to 73 | 77 to 100 |
| And one loop without futures, and the next slot first in staging | 37 | 41 to 63 |

**We had guessed that locks and descents were most of it.** Removing them gave only a quarter. The rest was
spread thinly over moving and polling futures, and 8% was staging, which searched each leaf afresh for each row.

A run's lock is released by the stamp of its write, and an update may lock a row that it then does not write.
So each such lock takes a stamp of its own. Otherwise a rollback to a later savepoint would have freed it.

The loop applies at READ COMMITTED, to updates that touch no index, key, trigger or foreign key, return no
rows and have no subquery or routine. Other updates get the first two shortcuts. `DELETE` needs a stronger lock
than runs had, and [got all three later](large-deletes.md).

## The threshold for staging

A commit of 16,383 rows took 10.6 ms, and so did one of 16,384, which is staged. One of 4,000 took 6.8 ms, and
one of 40,000 took 18 ms. As there is no step at the threshold, it was left alone. What a commit just below it
costs the commits behind it was not measured.

## TPC-C: no gain found

The release of go-tpc that we could get, 1.0.7, speaks only MySQL's protocol. So `workloads/tpcc` sends the same
mix through `pgbench`, and its figures cannot be compared with go-tpc's. With 16 clients on the same busy machine,
37% of the writer's samples were in the kernel, three quarters of those in switching and waking threads. No function of
ours had 2%, and `memmove` had 3.3%. There is no one large cost to remove: it is the price of a round trip for
each statement. The waits that remain are described under [early results](early-results.md#not-built).
