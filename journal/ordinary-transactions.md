# Transactions of several statements, and a lone read

**Decision.** A query asks for its confirmation (R11) as soon as it has its snapshot, and runs meanwhile. The holder of a busy row, and the task that wakes
confirmed reads, go first in their loop's queue. Loops that poll for up to 0.25 ms before they sleep were built, and [taken out again](#why-polling-was-taken-out).

**The targets of 1.7 times for an ORM's transactions and for TPC-C are missed.** The first is bound by the machine's CPU and by `pgbench`,
and the second by hot rows that are held across confirmations.

## The problem
An ORM's payment of seven statements made 35,800 a second, and the load after TPC-C 9,000. A lone read took three times PostgreSQL's time.
Three earlier profiles were flat ([round trips](round-trips.md), [the writer's loops](writer-loops.md), [a second look](cpu-second-look.md)).
So we first asked what could be gained at most, with switches in one running cluster (44d09fa0, `scripts/race_ordinary.sh` there).

All figures are from release builds on a quiet 32-core EPYC virtual machine, with TLS, six storage nodes and two replicas. Each cell of the next two
tables is one run of 3 s. The ORM's rate fell from 36,000 to 31,000 over its turn with no switch changed, so differences under a tenth there mean nothing.

## Where the time goes
| | ORM, 256 clients | TPC-C, 16 warehouses, 128 clients | `tpcb-like`, 128 clients | `select-only`, 128 clients |
|---|---|---|---|---|
| As it was: transactions a second | 36,078; 35,639; 31,236 | 7,949; 8,038; 8,808 | 29,705 | 177,663 |
| Busy cores: the writer; `pgbench`; all | 14; 7; 24 | 12; 5.5; 21 | 12; 6.6; 21 | 11; 6; 17 |
| A statement with a bare tag; one with rows, in ms | 0.45; 0.98 | 0.38; 1.0 | 0.25; 0.68 | none; 0.68 |
| Queries ask ahead | 34,430 | 8,394 | | |
| And loops poll, unless short of cores | 33,833 | 8,527 | | |
| And loops poll regardless | 33,088 | 8,827 | | |
| And the next round of echoes leaves before readers are woken | 33,196 | 9,006 | 29,407 | 186,544 |
| The same on 8 loops in place of 16 | 26,310 | 7,909 | | |
| The same with batches that linger a quarter as long | 32,462 | 9,099 | | |
| **No confirmation at all,** which is unsafe: sleeping; polling | 31,251; 37,666 | 10,886; 11,621 | 33,176 | 327,459 |

- **The ORM's load is bound by CPU.** A statement takes about 50 µs of the loops, of which the kernel has 37%. No function of ours has over 2.2% of the writer.
  The floor, two system calls and a row's work, is therefore about 20 µs, and the rest is spread over a hundred functions.
  `pgbench` itself takes 28 µs a statement, and its eight threads were 88% busy. **So that command cannot show more than about 41,000 a second,** whatever the server.
  With sixteen threads it made 29,230 and 31,063.
- **TPC-C is bound by its warehouses.** A payment holds one across three queries and three other statements, which is about 4 ms, and holds its district while it waits.
  New orders wait 5.4 ms for that district. Confirmations are half of the holding time, and even without any the rate rises only 1.35 times.
- **Under load a confirmation takes 0.45 to 0.65 ms.** A read waits for the rest of one round and all of the next, and then twice in its loop's queue.

## A lone read
| `select-only`, prepared, one client | ms |
|---|---|
| As it was | 0.48 |
| It asks ahead | 0.38 |
| And its loop polls for the confirmation | 0.33 |
| And for the next request (built, for machines that are not short of cores) | 0.26 |
| And the thread that reads echoes stays awake 0.3 ms longer | 0.24 |
| No confirmation and no polling | 0.14 |

A fresh read needs one round trip to four voters that begins after its snapshot, and nothing else. Of the five wake-ups around that, polling removes the
loop's two. The voters', the echo reader's and the client's remain. The last switch would keep one more core busy, for a gain within the noise, and was not kept.

## The kept build, which did not repeat that gain
One cluster of each build, with no replicas (c97bc360, and its script). The host withheld 2.6 cores from the old one, so its loaded figures are void.

| A second | Old | New |
|---|---|---|
| ORM | Void | 32,367; 33,300; 33,059 |
| TPC-C | Void | 8,737; 9,150; 9,133 |
| A lone read, for 1 s each, just after those loads | 2,309; 2,078; 2,197 | **2,131; 2,114; 2,157** |
| A lone ORM transaction; `orm-hot` with 32 clients | 391; 1,728 | 337; 1,809 |

**So no gain is shown for the kept build, loaded or alone.** The 0.26 ms above was with polling forced on. We suspect that the rule for a crowded machine, which is that of naps, kept polling off here, and have not checked.
Putting holders first was not timed alone. `scripts/benchmark_plans.py` was not run again.

`scripts/benchmark_pgbench.py --scale 50 --seconds 2 --clients 1 128` ran once, with no TLS, while the host withheld cores. These are our rates over PostgreSQL 18.6's.

| Simple; prepared | One client | 128 clients |
|---|---|---|
| `tpcb-like` | 1.25; 0.98 | 3.43; 2.38 |
| `select-only` | 0.54; 0.45 | 0.85; 0.62 |

## Why polling was taken out
It gained nothing as built, and it can take a core for each loop. The code is in c1103513.

Its guard asked that the loops wait for a core for under 4% of the time that they run, and that for up to 30 reviews. The kernel counts the time from a wake-up to running as such a wait.
A lone reader's loop ran 78 µs for each wake-up, so a wake-up would have to take under 3 µs. That is arithmetic, from a busy machine, where the loop waited as long as it ran.
We had no quiet one on which to try another guard. A better one would count the machine's idle cores. With polling forced on, a lone read took 0.26 ms in place of 0.38.

## Why asking ahead is safe
The rule was already there for a read-only transaction with one snapshot: its rows are the state as of that snapshot, so any later confirmation shows that they
have every commit which was acknowledged before the request. A query at READ COMMITTED is the same case. The time is forgotten as soon as the transaction takes a newer view,
or tries to lock, write or draw an id. A side effect or an error voids it too. So SQL's guess that a statement is a plain query can cost a round of echoes, and never an answer.

We did not count from the request's *arrival,* as replicas do, though that would also serve `FOR UPDATE`. A deposed writer could then grant a lock that was freed after its successor's
commit, and show the row without that commit.

`fresh_reads.rs` in the server's tests sends random transactions to a writer whose lease runs and which is no longer confirmed. The engine's test checks the time in each ticket against a model,
and a scenario of the simulator deposes a writer whose clock stands still. The first failed within nine seeds for each of two planted bugs, which kept a query's time for later statements.

## What failed, and wrong guesses
- That waking threads was most of a loaded statement. Polling regardless of the machine's state cost a core and gained the ORM nothing, so a crowded machine does not poll.
- That fewer, busier loops would be cheaper. Eight saturated loops took 44 µs a statement, and were slower.
- The program's code in huge pages, [once more](short-of-cores.md). Two clusters side by side on a busy machine took 323, 416 and 404 µs for a transaction without, and 479, 366 and 435 with.
- `wallet`'s profile is as flat. Spinning for its hot row has 6% of the writer, and nothing else has over 1.2%.

## What still stands in the way
- **`INSERT … RETURNING id` waits for a confirmation,** though it shows only its own values and a sequence's. Sparing it would save one of an ORM's two, but a deposed writer could then
  give an id that is lower than one which its successor has acknowledged. That is a change of promise, and was not made.
- **A statement's 30 µs of our own code.** Only [a profile-guided build](cpu-second-look.md) has moved that, by 18%. Running the statements of many open transactions as a group was not tried.
- A transaction counts as the holder of a busy row only if others were waiting when it was granted the lock.
