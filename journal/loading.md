# Loading: locks on runs of rising keys

**Decision.** A transaction that inserts rising keys lists them in a *run*, and leaves the lock table
alone. Whoever wants one of those keys enters its lock in the table on the loader's behalf, and waits as
usual. With three smaller changes this made loading about 1.5 times as fast: 2.4 million rows a second by
`INSERT … SELECT` and 3.0 million by `COPY`, from four clients. **The target of 5 million is missed.**

## The problem
Four clients loaded 1.2 to 1.8 million rows a second, which is over a day for Farepath's 4 TB. In a profile
of the writer, 95% of the samples were in the clients' own threads and 3% in the applier, so the bound is
the cost of a row in its statement. The largest part was the lock table: each statement put a million
entries there, at random places, and took them out again.

## The options for the locks

| Option | For | Against |
|---|---|---|
| Lock the range from the first key to the last | No memory for each key | It locks the gaps too. An insert between two loaded keys would wait, and could deadlock, where PostgreSQL lets it pass. |
| Let others search the loader's own writes | No second copy of the keys | Every write of every transaction would need a mutex. |
| **List the keys in order, and make a lock explicit when it is wanted** | Exactly the same keys are locked. Queues, timeouts and deadlock detection are unchanged. | A copy of each key, with 12 bytes more. Writers of the same table search the run under its mutex. |

Only the last was built; the first two were rejected by argument. InnoDB treats the locks of inserted rows
in the same way. The runs of one tree cover ranges that do not overlap, so several loaders of one table
need not search each other's runs. Loaders whose keys interleave, as those from one sequence do, cut each
other's runs short and mostly fall back to the table. That case has not been measured.

## The smaller changes
- A run first took the mutex of the lock table's shard to see that nobody held its key, and that function was 9%
  of the profile. It now reads a flag, and is 5%. The price is one fence for each row lock of every transaction.
- Nested integer operators passed each result as a `Result<Value>`. They were 16% of the profile, and are now 9%.
- Up to 16 steps of new leaves may be in flight, and not 3, for as long as no small commit is ordered.
  This was not measured apart from the rest.
- A load may begin with a few writes out of order and still need no index over its writes. `bench --rides`
  notes each step in another table first, and that one row had made it index a million. The figures below do
  not include this, as they use `history.sql` itself.

The profiles are of `quick` builds on a busy machine.

## The result
One quiet 32-core machine with no cores withheld, release builds, nine storage nodes and two replicas.
Three runs of each, alternating, of `scripts/benchmark.py --riders 50000 --seconds 3 --warmup 1 history@120
copy@2 beside-load@30000`. "Before" is 8e5e6be, and "after" is that commit with these changes alone.

| | Before | After |
|---|---|---|
| `history.sql`, 24 million rows: millions of rows a second | 1.24; 1.78; 1.65 | **2.27; 2.58; 2.41** |
| The writer's CPU for a row, µs | 2.78; 2.05; 2.20 | 1.50; 1.36; 1.39 |
| `COPY`, 8 million rows: millions of rows a second | 2.01; 2.07; 1.90 | **2.98; 3.01; 2.92** |
| The writer's CPU for a row, µs | 1.88; 1.89; 2.03 | 1.26; 1.30; 1.28 |
| 30,000 payments a second alone: p99, ms | 6.8; 4.8; 6.1 | 5.5; 5.5; 5.5 |
| The same beside one client that loads another table | 8.3; 7.4; 7.7 | 8.2; 7.3; 8.7 |
| That client's time for a million rows, s | 1.6; 1.4; 1.6 | 0.9; 0.9; 1.1 |

The payments' runs last only 3 s, so they show no more than that nothing became much worse. Payments beside a
load of the very table that they write have not been measured.

## What is left
The wrong guess was that removing the lock table and widening the steps would come near the target. The
machine has only five cores busy during a load, and each client is bound by its one thread. Five million rows
a second from four clients allows 0.8 µs a row. What remains has no single cause: copying, mostly of nested
futures (13% of the profile), the kernel's clearing of new memory (5 to 12%), the search for each key in its
tree (about 10%), and the operators that make the rows. Reaching the target would take an insert that
handles a batch of rows at once, with one search for all that fall into one gap, or a statement whose
`SELECT` runs on another thread. Meanwhile `bench --loaders N` loads on more connections.
