# When a batch closes

**Decision.** Group commit adapts to the load. A batch closes at once on an idle writer, and otherwise stays open
longer the more commits are waiting for storage, for up to 2 ms or until it has 700 rows.

**Problem.** A batch touches nearly every storage node, and costs each two or three wake-ups and an
fsync. With one client that came to 1.5 ms of processor time in storage and 0.76 ms in the writer for
each batch. Fewer batches save that, and every commit waits longer.

**Options.** All four are in commit 71591e2, behind `LEDGERLINE_CLOSING`.

1. *Eager*, as first built: at once if no batch is in flight, otherwise at the fleet's pace (1.08 ms
   for nine nodes).
2. *Clocked*: every 2.5 ms.
3. *One in flight*: when the batch before is durable.
4. *By load*: like 1, but a batch stays open 10 µs for each commit that waits for storage, up to 3 ms.

**Measured** on a quiet 32-core virtual machine: release build without LTO, 10 million riders, nine
storage nodes, TLS, `ledgerline bench`. The same four rules were switched within a running cluster.
Each cell is one run of 3 s, and like runs on other clusters differed by up to a fifth, so only large
differences mean anything. CPU is the writer's, in µs a payment.

| Load | Eager | Clocked | One in flight | By load |
|---|---|---|---|---|
| 1 client: p50 | 1.1 ms | 2.6 ms | | |
| 16 clients: a second | 7,700 | 6,000 | 7,100 | 7,500 |
| 600 clients: a second; CPU | 104,000; 92 | 98,000; 80 | 75,000; 86 | 85,000; 75 |
| 2,000 clients: a second; CPU | 149,000; 84 | 170,000; 79 | 157,000; 74 | 163,000; 80 |
| 60,000/s offered: p99; CPU; storage's CPU | 6 ms; 121; 48 | | | 7 ms; 101; 32 |
| The same with 15 replicas and 100,000 look-ups/s: p99; CPU | 34 ms; 111 | 26 ms; 112 | | 33 ms; 106 |

**Choice: 4, up to 2 ms.** It is option 1 for a few clients and nearly option 2 for many. The clock
more than doubles a lone client's wait, and one in flight gives up a quarter at 600 clients. The bound
was lowered from 3 ms because of the row for 600 clients, and not measured again in this way.

**Its price.** Some hundreds of clients that each wait for their reply get fewer payments a second than
with option 1. And a range scan on the writer looks through more commits that are not yet applied.

**Wrong guess.** That there were thousands of tiny batches a second. There were at most a thousand.
And the rule does not decide the tail with 15 replicas: there the writer's SQL threads spent as long
waiting for a core as running.

## On separate machines
We suspected this rule, tuned on loopback, when p99 there went from about 20 ms to 40. So the settings
were switched every 3 s within one run of 84 s at 60,000 a second, to share its noise. The figure is the
median of eight seconds' p99s, which ranged from 20 to 54 ms.

| By load, as shipped | Up to 3.6 ms | Eager, every 1.44 ms | Eager, every 1 ms |
|---|---|---|---|
| 37 ms | 33 ms | 34 ms | 35 ms |

**The guess was wrong:** it was the writer's host ([the runs](measurements-new-ledger.md#separate-machines)).

## A full batch does not linger

With 600 clients that each wait for their reply, the machine was half idle and a commit's time was
two batches of 2 ms. A batch now also closes once it has 700 rows (093a682), which 60,000 payments a
second reach in 1.7 ms. Three runs of 2 s each, in turn, on a rented machine:

| | Lingers | Closes when full |
|---|---|---|
| 600 clients: a second | 103,000; 102,000; 102,000 | 114,000; 128,000; 125,000 |
| Cores for the writer's SQL threads | 5.6; 6.2; 5.6 | 7.8; 8.8; 8.1 |

So each payment costs about 15% more, when there are cores to spare. With 15 replicas and look-ups no
difference showed through the host's noise. Halving the fleet's pace as well gained nothing more.
