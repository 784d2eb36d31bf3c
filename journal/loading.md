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

## A second attempt: one search for each gap
A load's rows mostly fall between the same two old keys, or after the last. So the transaction now keeps that *gap*, with the
batch as of which it was found, and a row inside it needs no search (`tree/gap.rs`). Such a row also goes from its expressions to
the write buffer without a future for each step, as [large updates](large-updates.md) do. Its lock, and the look at the overlay and
at its own writes, are as before. Tables with secondary indexes, foreign keys or triggers still take the general way.

These are single runs of `quick` builds on a machine whose cores were all busy, so only the CPU is comparable:

| The writer's CPU for a row, µs | Before | After |
|---|---|---|
| `copy@2` | 1.67 | 1.08 |
| `history@60` | 1.42 | 1.04 |

## What is left
The wrong guess was that removing the lock table and widening the steps would come near the target. The
machine has only five cores busy during a load, and each client is bound by its one thread. Five million rows
a second from four clients allows 0.8 µs a row. What remains after the second attempt has no single cause: splitting and
parsing COPY's lines (about 20% of its profile), the operators that make rows (25% of theirs), the run's mutex and its look
at the lock table (8%), and copying (7%). The next step would be to parse, or to run the `SELECT`, on another thread.
Meanwhile `bench --loaders N` loads on more connections.

## A third look
A line of `COPY` with nothing to unescape is now split in one pass and in place, and its values are moved into the row (43bc694). In profiles of single runs on a very busy
machine, splitting fell from 6.7% of the writer's time to 2.0%, and filling the row from 4.4% to 2.5%. A client's own thread then took 0.72 µs a row for `COPY` and 0.54 for
`INSERT … SELECT`. By arithmetic that allows four clients over 5 million rows a second, if they never wait for storage. **The rate itself was not measured again.**

Growing the write buffer fourfold (1bbc5ed) was a wrong guess, and was removed. The kernel's clearing of pages was a tenth of the profile, but only in a writer's first loads.

We had supposed that relays slow a load because they keep two batches in flight. On one very busy machine with 18 storage nodes, four clients loaded 1.6 and 1.9 million rows a second
through relays, and 1.5 and 1.6 directly. A step waited 8 ms for its batch in place of 3. So that does not explain the loss on [separate machines](measurements-100-gb.md), and the pace was left alone.
A relay receives a whole copy of the log and sends most of it on, which may have been too much for two cores. That has not been shown.
