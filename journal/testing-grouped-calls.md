# Testing grouped calls from outside

[A group](grouped-calls.md) is a second way to run a call, and a client must not be able to tell. A model that wrote none of that code wrote these tests.
It began from the promises, before groups existed, and read the code only later, to see what the generator missed and to plant bugs.
All runs shared 32 cores with eight other builds, at a load of 25 to 220, with the SQL and server crates unoptimised.

## Two generated tests
Both are in `crates/ledgerline/tests/cluster/differential/grouped`. A *history* has random tables, routines and lone statements, on five values of each key.

| Test | What it knows | What it compares |
|---|---|---|
| One connection pipelines 300 requests, in five drivers' manners | The order | Grouped with ungrouped: every byte of every reply, the tables and the stream. With PostgreSQL: rows, tags, notices and tables. And `ledgerline_verify` |
| A crowd of twelve sessions sends 1,200 calls, among blocks, DDL, cancels and failovers | Only when each request left and each reply came | Each call's receipt with its outcome, each error with its cause, and the stream's transactions. Two histories in three are replayed on PostgreSQL |

## Finding the serial order
Ungrouped calls at `READ COMMITTED` have no serial order, and any call may leave its group. So a test cannot just ask for one.

| Option | Verdict |
|---|---|
| Search for an order | Exponential, and none need exist |
| Take the stream's order | It is the order of commits, which does not explain what an ungrouped call read |
| Have each routine first update one row, the *purse* | Chosen. Its lock makes even ungrouped calls serial, and the count gives the order |

A read or a failed call leaves no receipt. The replay tries it in a block that is rolled back, at each place that its connection and the clock allow, until PostgreSQL agrees.

The purse has a cost: every conflict is then also a conflict on it, so a group that overlooked any other would pass. A third of the histories therefore have no common purse,
and are judged by invariants: counts of turns, seats that are taken and freed, and guests of rooms that are being deleted.

## Getting calls grouped
The first crowd passed, and the server's counter showed that it had tested little. That counter is now asserted.

| Step | Share of the crowd's requests that were grouped |
|---|---|
| At first. Most routines returned `concat_ws(…)`, which groups lack | 3% |
| Without it | 4% |
| Sessions send together, once the last calls are over | 11% |
| Half the histories avoid what makes a call leave, and a routine that has just failed is called less | 17 to 41% |

The second row was a convoy. Calls that had left queued for the purse's lock, each group was refused that row, and all its calls joined the queue.
One connection has about 43% grouped. A quarter of its calls fail on purpose.

## Planted bugs
Sixteen were put behind a variable in one build. The counts are histories that failed, of those run.

| Bug | One connection | The crowd |
|---|---|---|
| A changed value is not noticed | | 8 of 9 |
| A row that has come or gone is not noticed | | **0 of 9;** with seats, 1 of 9 |
| A lock that another holds counts as taken | | 8 of 9 |
| A child's parent is not locked | | **0 of 9, and 0 of 4 with rooms;** 1 of 4 once sessions went on during blocks |
| A reply does not wait for storage | | **0 of 9;** 2 of 4 in which storage stalls before the crash |
| A repaired update is streamed with its first value | | 1 of 9 |
| A compiled statement is shared across roles and settings | | 3 of 9 |
| A change of the catalog is overlooked | 1 of 12 | 1 of 9 |
| A call overtakes its connection's parked call | | 1 of 9 |
| A call overtakes its connection's call that left | 10 of 12 | |
| A group's changes are streamed as one transaction | 9 of 12 | |
| A missing parent is accepted | 2 of 12 | |
| A row that leaves a partial index keeps its entry | 2 of 24 | |
| A stable function sees a write of its own statement | 1 of 24 | |
| An upsert may meet a row twice | 1 of 24 | |
| `lastval()` misses a grouped draw | 7 of 24 | |

A seventeenth was **not caught**, in 9 histories: the row of an update whose condition was false is not checked for later changes. Under the purse that is hidden, and without it
`READ COMMITTED` allows the result. The three in bold each showed a hole in the test. In the worst, sessions waited for each open block to end, so groups hardly ever met a held lock.

## What they found
No wrong answer, lost call or call out of order. The last long runs had 620 new histories on one connection, in which 83,300 calls were grouped,
and 63 crowds with 27 failovers, in which over 19,000 were.

With `LEDGERLINE_GROUP_CALLS=always`, 77 cluster tests passed: those that compare with PostgreSQL, the drivers', the tools', and some of replication and switchovers.
So did 825 of 828 of the server's, without its very long statements. Two ran out of their minute in one large statement. The third, of pipelined cold reads, also failed without the variable.

| Finding | Outcome |
|---|---|
| A grouped call streams each increment of a commutative column as an update, where an ungrouped one folds them | Both are right. The test compares each row's last update there |
| The convoy above | A group now waits a moment for the holder of a busy row. The table's first three rows are from before that |
| PostgreSQL reads a routine's timestamp literal in the time zone of its first run; drops a strict call with a literal null before checking the right to it; and takes the statement after a suspended portal for a part of the same command | The generator steers around these |

## What they cannot see
- A skipped value of a sequence, since drawn values are compared by their order of appearance. Nor `now()`, transaction ids or random UUIDs, which no history uses.
- Which error a call gets in the crowd, unless a `RAISE` gave it, since PostgreSQL may name another of a statement's faults. One connection compares errors exactly.
- A wrong read that changes no invariant, outside the serial histories.
- Large groups, more than two lanes at work, the default `under_load`, and an optimised build's timing. Few groups are parked: 17 in one run of 48 histories.
- Look-ups on replicas, which only the record has.
- A failover that nobody asked for only excuses errors in the crowd, and more than one fails the test. Two came in about 400 crowds, at loads near 200, and their logs were not kept. [Later ones](checks-at-8beeb251.md#the-crowds-failovers) were a starved writer's handovers.

## The record of requests
[The record](../checks/record/README.md) gained clients that pipeline prepared calls and look-ups, and rules for their order and freshness. Its older transfers notify, so no group takes them.
With `--group-calls always` it demands that the nodes' counters show grouped calls. Most of those are look-ups. Two such runs, with 41 strikes in all, passed without a gateway.
