# Workloads other than Farepath

**Decision.** Four general changes came from running other workloads. A reply waits only for commits that wrote what
it read, `OR` and `UNION ALL` use indexes, deadlocks are looked for at once after a recent one, and the victim is
the transaction in the longest queue.

**Problem.** All tuning had been on one procedure, and sysbench stood at 0.8× the peer. So some twenty
other ways of making a payment were run and profiled, and the plans of 45 everyday queries were read.
Six of the loads are kept in `workloads/assorted`; their rates are in
[the measurements](measurements-new-ledger.md#other-workloads). Figures here are single runs of 2027-01-01.

## sysbench is bound by the kernel and by its client

**Wrong guess:** that its reads waited for storage under R2. It had given 5,800 a second, but a build from
before these changes gave 15,681 on a quiet machine, with six storage nodes and one replica. Why it was
slower before is not known.

In that run a transaction's twenty round trips took the writer 413 µs of user and 368 µs of system time,
and sysbench itself about 950 µs. No function outside the kernel had over 3.5% of the writer's samples.
Three times the peer is 35,000 a second, at which the client alone would want all 32 cores. Without TLS,
which the peer does not use, we were no faster (12,984 against 15,624).

## Replies waited for their neighbours

The guess held elsewhere. A read depended on its pages' batch, and under load the last leaf of a table
is never durable, so every `INSERT … RETURNING id` in a transaction waited for storage.

| Option | |
|---|---|
| A commit number in each row | Exact for rows, no help for gaps, and bytes on every row. Not built. |
| A table of last writes by hash, kept by the applier | Work for every write, in the one serial stage. Not built. |
| Keep the commits in flight, and search them only when a reply would wait | Chosen. A transaction that commits before it replies never searches. |

A busy sequence made its users wait once in 1,024 values too; its next stride is now logged early. A
failover can therefore skip 2,048 values. Neither change was timed alone.

**What remains.** `SELECT … FOR UPDATE` of a hot row shows the last holder's write, so the row changes
hands once for each round trip to storage, as in PostgreSQL: `orm-hot` is only 1.5× the peer. A reply also
waits for all that its transaction read earlier, so `UPDATE` of a hot row followed by any `RETURNING` is
bound in the same way. Tracing what each reply alone depends on was not tried.

## Plans that read a whole table

Rates showed none of these; `EXPLAIN` did.

| Query | Now |
|---|---|
| `source = $1 OR target = $1`; `(a, b) IN (…)`; a join on an `OR` | One index scan for each side, each leaving out the rows of those before. Unlike a bitmap, that needs no memory and keeps the order, so `ORDER BY … LIMIT` merges them. |
| `UNION ALL … ORDER BY … LIMIT` | Merged likewise |
| `created > now() - …` on a column with no time zone | A range, widened near a change of the clocks. PostgreSQL's own index lost three rows of the skipped hour in our test. |
| `status = 'new'` under an index `WHERE status IN (…)` | Comparisons with constants imply one another |

Those that still do are in [sql.md](../docs/develop/query-performance.md).

## Deadlocks came in storms

Transfers that lock two skewed accounts in any order deadlock now and then. During the 50 ms until that
was noticed, everyone queued with a lock in hand, and so made the next. With 256 clients, on a busy machine:

| Transfers a second, once the storm has begun | One call, 100 accounts | Separate statements, 100,000 |
|---|---|---|
| A check after 50 ms | 7 to 30 | 108 to 213 |
| For 5 s after a deadlock, a check as each wait begins | 560 to 1,010 | 2,300 to 2,600 |
| And the victim is the member in the longest queue (chosen) | 1,600 to 2,050 | 1,900 to 3,100 |

Checking at once always would put a global lock on every wait for a busy row. The last rule can starve a
transfer that takes the busiest row second: 0.2% failed a hundred tries, against none of the second
column's without it.

## Farepath's own SQL

In a profile on a busy machine the `sql` crate had 9% of the writer's samples and locks 6%, five of
them spinning. Nothing there was worth a change. Single-row `RETURNING`, `SELECT INTO` and `FOR UPDATE`,
which other procedures use, now run without operators, as its statements already did.
