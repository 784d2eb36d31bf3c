# A reply waits only for the columns that it uses

**Only reads by key are in the product,** [with their gain](tracing-a-read.md#dependence-by-column). The whole design, which this entry describes, is in commit 75bfca7.

**Decision.** An update notes which columns it assigns, and a read which it uses. Under R2 the read then depends on the
last commit that assigned one of those, or that made or removed the row, and no longer on the row's last commit.
A foreign key's check uses no column of its parent. It is on for everyone, as it shows nothing that could be lost.

## The problem

A row often has a few busy columns beside many quiet ones. TPC-C's payment adds to the warehouse's total and then reads
its name. That read waited until the last holder's commit was durable, with the row's lock in hand, so the warehouse
changed hands no faster than storage answered. Every new order also waited, to read the warehouse's tax. And any
`INSERT … RETURNING id` waited if a foreign key referred to a busy row. `pgbench` showed it statement by statement. These are
means in ms, with 4 warehouses and 16 clients, on a very busy machine, from one run each at different times.

| | `BEGIN`, which waits for nothing | The warehouse's name | The district's name | The warehouse's tax | `COMMIT` |
|---|---|---|---|---|---|
| Before | 0.54 | 1.98 | 0.97 | 0.97 | 4.2 |
| By column | 0.90 | 0.81 | 0.86 | 0.88 | 8.2 |

## What it gains

**The waits are gone, at no cost in processor time that we can see, but TPC-C's target of five times the peer is still missed.**
Two clusters ran at the same time on a very busy machine, with 4 warehouses. The first comparison was of two builds, for five runs of 6 s, and showed no gain with 16 clients. Its new build also had a
look-ahead for lists of keys that did not land. It saved a fifth of a cached `IN` list's CPU, and such lists are about 3% of TPC-C's.
The second was of one build, with a switch that made every set of columns whole, for four runs of 8 s.

| | Whole rows | By column |
|---|---|---|
| Two builds, 16 clients: transactions a second | 1,139; 1,112; 1,145; 970; 1,010 | 1,219; 1,130; 1,129; 973; 948 |
| The same with 64 clients | 1,000; 916; 839; 970; 1,042 | 1,324; 1,006; 1,162; 1,387; 1,152 |
| One build, 16 clients | 625; 579; 473; 453 | 695; 624; 578; 580 |
| The same with 64 clients | 507; 594; 433; 789 | 605; 735; 569; 987 |
| The writer's µs a transaction, over those eight runs | 1,068 to 1,447 | 1,030 to 1,278 |
| The writer's µs a Farepath payment, at 8,000 a second | 153; 101; 115 | 153; 99; 118 |

A fourth run of payments gave 113 and 135 µs, but `perf` was recording the second writer alone. In that profile the searches by column had under 0.05% of the
samples. Under TPC-C, settling a reply's reads had 0.3%.

**A comparison on a quiet machine went against the change, and is void.** With 32 warehouses and 128 clients, af2e004 made
10,868, 11,991 and 10,646 transactions a second, and 85b318c made 8,325, 8,949 and 8,558. But the new cluster had [refused a loader's login](pending-logins.md#a-lapsed-lease),
which went unnoticed. Each client of `pgbench` stops at its first payment to the missing warehouse, which by arithmetic costs a third of the clients over a run.

**Both clusters then fell to under 150 a second, most likely because the disk was full.** They shared it with the peer. Its six copies take 1.36 GB for each warehouse, measured
with two, so 43 GB by arithmetic before the runs' WAL. Each of ours takes 13 to 18 GB, by arithmetic from 16 warehouses, and such a machine has about 75 GB free. When we filled a cluster's disk on purpose, its writes failed with `53100`, the
clients stopped, and `pgbench` reported 159 a second, against 2,059 before and 1,447 once there was room. With room, nine minutes on 16 warehouses showed no fall.
The very busy machine gave from 1,087 to 7,044 a second, the writer's time for a transaction followed that machine's load, and the consistency conditions held.

**What is left of TPC-C's cost is spread thin.** In a profile at 879 transactions a second, on the busy machine, running statements was 29% of the writer's samples,
the clients' system calls about 21%, and the threads that apply and ship commits 28%. No function outside the kernel had more than 3%. `pgbench` itself took
0.45 ms a transaction, and the writer 0.82 ms in its fastest runs. By arithmetic those two alone need 34 cores for five times the peer's 5,445 a second, on a machine that has 32.

## Why it is safe

Let a statement read a snapshot *S*, and let *c* be the last commit up to *S* that assigned a column which it used, or made or
removed a row or gap that it read. No commit between *c* and *S* changes what it gives, so its reply is a true reply as of *c*, and
of every later prefix up to *S*. Once *c* is durable no failover can make it false. A transaction that writes is still ordered after *S*.

Three things could have let an undurable value through, and each has cases in `held_columns.rs`.

- **The transaction's own update** copies the columns that it does not assign. Those are as in the committed row, whichever
  undurable reads decided to update it, so they depend on what that row's do. An assigned column brings back all the
  transaction's deferred reads, as any own write did. Its earlier updates and increments of the row count as assigned.
- **Code that changes more than the statement names.** A generated column is always assigned, and with a `BEFORE` trigger all are.
  Inserts, deletes, moves, large commits, swept updates and spilled writes change everything, which is the default in the engine.
- **Errors.** Above READ COMMITTED a change to any column fails a lock with 40001, so such a lock uses the whole row. So does a write's own read.

## The options

Only the chosen one was built.

| Option | Against |
|---|---|
| Let a plain `SELECT` read at the durable point, as PostgreSQL does | It does nothing for a row that the transaction has updated, which is the costly case. Pages change in place, so each read of a busy one would also undo records on a copy. |
| Compare the values with the durable version's | An own update whose result happens to be equal would show what it was computed from. It also needs the durable version at hand. It would help clients that assign every column, as some ORMs do. |
| Keep in each write the last commit of each column | Work and memory in every write, though most are never waited for |
| **A set of columns in each write, searched when a reply is due** | A write's entry grows from 56 bytes to 64. The search passes over at most 256 writes in a chunk. |

The set has 31 bits, and wider tables share them, which can only cause a needless wait.

## Evidence

The simulator's `cards` update and read single columns. **Its first form was too weak:** it noticed an early reply only if a
failover then lost that very commit, and the first planted bug had escaped 1,300 seeds when we stopped it. Its clients now read behind their own
pipelined commits, and know whether those are durable. Each of three planted bugs then failed at least 5 of the first 92 seeds, and
1,500 seeds with 3,416 failovers passed without them. The model check has no transactions in it, and was not run again. The
simulator has no SQL, so the lists of columns that SQL gives the engine are tested only by `held_columns.rs`. One test there runs 320 pairs of
a commit in flight and a read, and demands that any reply which leaves at once equals that of a database without the commit.

## Not built

- **`UPDATE … RETURNING` of quiet columns** still waits for the whole row, since the update reads all of it.
- **`orm-hot` gains nothing.** It shows the busy column itself, and each holder must wait for that, as in PostgreSQL.
