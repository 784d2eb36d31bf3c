# A retry reserves what it lost on

**Decision.** When a transaction above READ COMMITTED fails over a conflict, its connection remembers the rows
that it had locked, and the rows and ranges that it lost on. The connection's next transaction reserves them
before it takes its snapshot. A reservation is a lock that lapses and gives way, so it can delay others
and never fail them. The checks for conflicts are unchanged.

## The problem

The snapshot is taken first, and the wait for a busy row comes later. Whoever has to wait has already lost,
and a retry is no likelier to win than a first try. With 256 clients some requests failed a hundred times.

## Options

| Option | Why not |
|---|---|
| Back off before answering `40001` | It lowers the load and promises nothing. The unlucky still starve |
| Take the snapshot again after the wait | Right only if nothing has been read yet. The usual transaction reads first |
| Take real row locks before the snapshot | The next transaction may not be the retry. It would hold locks that it never asked for, for as long as it likes, and could make `NOWAIT` fail or get `40P01` where PostgreSQL does not |
| Let the older transaction abort the younger | It needs a way to abort an idle session's transaction, and ages that survive a retry |
| **Reservations** | Chosen |

Only the last was built. The others were rejected by argument.

## How it stays harmless

- A reservation uses the lock table, so uncontended locking has no new step. A commit reads one more counter.
- It lapses 100 ms after the snapshot, and 200 and 400 ms after further failures. A waiter revokes it at its
  next check for deadlock. `NOWAIT`, `SKIP LOCKED` and an expiring `lock_timeout` revoke it at once.
- An owner that has to wait for a real lock drops its reservations first. So any cycle through a reservation
  contains a wait for one. The usual search finds the cycle, and picks that member, which starts again.
- The wait for reservations ends after 5 s, or when the same holder has been in the way for 600 ms.

Rows were not enough. A transaction that sums a range and then inserts into it shares no row with its rivals.
So a range can be reserved too, and each commit that writes in a reserved range waits its turn. A
transaction that took over 400 ms reserves no range, since it would stop all its writers and fail anyway.

## Measured

256 clients of `pgbench --max-tries 100`, one run of 5 s each, `quick` builds, on a machine with a load of
about 55 on 32 cores. The counts of tries are the result; the rates are mostly noise.

| Workload in `workloads/assorted` | | Most tries | Failed 100 tries | Requests a second | Writer's CPU for each, µs |
|---|---|---|---|---|---|
| `serializable-hot` | Before | 72 | 0 | 1,333 | 1,934 |
| | After | **2** | 0 | 1,197 | 803 |
| `refunds` | Before | 100 | 103 | 2,080 | 1,067 |
| | After | **2** | 0 | 2,831 | 508 |

With 16 clients, in two runs of 3 s, `serializable-hot` fell from 892 and 859 a second to 841 and 784, and its
most tries from 51 and 67 to 2. As one call with 64 clients, where 1% of requests are retried, it made 6,368 and 5,522
before, and 5,790 and 6,542 after. The PostgreSQL peer needed up to 100 tries on the first, with 60 failures, and up to 86 on the second.

## Limits

Seniority belongs to a connection, so a pool that retries on another gets none. A retry holds the busy row from
its first statement, and not from the one that writes it. The mean wait rose in both workloads, from 115 to 182 ms
and from 60 to 83 ms, though the earlier means leave out the requests that failed or never finished.
