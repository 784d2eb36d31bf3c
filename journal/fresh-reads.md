# Fresh reads in one round trip

**Decision.** The thread that has a read sends its echoes, storage answers from its network's thread, and the thread that gets the fourth answer releases the read. A replica asks storage while it asks the writer,
unless more than two replicas are busy. A snapshot that only reads is confirmed once, and with early results only a transaction's end is.

Fifteen replicas serve all of 100,000 look-ups a second again. **Every target for latency is missed,** and `sysbench` and short reads on the writer are still a third to a half slower than with no confirmation.

## The problem
Since every read waits for a confirmation, replicas served 42,000 to 47,000 of those look-ups, and one client waited 5 to 10 ms. A request woke twelve threads in turn. One of them, the feed's, slept 4 ms after each send,
and another, the journal's, was often in an fsync. Only removing the sleep and the fsync had given 59,000 and 77,000.

## The roofline
A fresh read needs one round trip out of the zone: an echo to each of six voters, and on a replica a question to the writer. That is two wake-ups and a third for the read itself, besides the client's two.
On our virtual machines a network thread ran for 55 to 100 µs each time that it woke. With 23 of 32 cores busy, it first waited 60 to 110 µs for a core. So a round of twelve messages costs about half a millisecond of CPU,
and the floor for a lone look-up is some 0.4 ms above the 0.3 that it takes unconfirmed.

## The race
Release builds, on a 32-core machine that ran nothing else. Each row is one run of 4 or 5 s of `scripts/benchmark.py --replicas 15 steady`, on one or two million riders, so a difference of a millisecond in a p99 means nothing.
Every run served its 60,000 payments and 99,000 look-ups a second or more. Waits are in ms, and CPU in µs for each payment.

The first prototype, c284c8c0, has the writer confirm for every replica, and applies batches on the follower's thread.

| | Look-ups' median | p99 | Payments' p99 | Writer's CPU | Storage's |
|---|---|---|---|---|---|
| One question and one round at a time | 3.7 | 7.1 | 8.7 | 132 | 44 |
| A round every 0.8 ms | 4.4 | 20.7 | 8.4 | 129 | 40 |
| A question every 1 ms | 4.0 | 7.6 | 9.3 | 132 | 44 |
| That, and a round every 0.4 ms; the machine's first two runs | 123; 8.1 | 309; 62 | 15.7; 27.4 | 128; 129 | 46; 49 |
| The same, asking only the four fastest voters | 4.3 | 8.2 | 8.3 | 128 | 38 |
| The same, with all answers sent by the network's thread | 3.9 | 7.8 | 8.6 | 130 | 42 |
| A question every 2 ms | 15 | 103 | 8.4 | 129 | 42 |

The second, 01a55f0b, is the present design with switches. Two of the designs were not built. A switch shows what each could gain at most, or would cost.

| | Look-ups' median | p99 | Payments' p99 | Writer's CPU | Replicas' |
|---|---|---|---|---|---|
| **As kept,** but no replica ever sends echoes | 3.9 | 7.4 | 10.0 | 133 | 141 |
| Replicas' loops never nap, as in all rows below; the machine's first run | 5.6 | 48 | 41 | 128 | 142 |
| Batches are applied on the follower's thread | 3.6 | 9.3 | 10.9 | 130 | 147 |
| Requests do not gather between questions | 3.6 | 8.8 | 10.9 | 131 | 143 |
| That, and questions and rounds overlap after 0.5 ms | 3.5 | 8.3 | 12.5 | 134 | 148 |
| No read waits for a batch: the best case of running the query first | 3.7 | 8.2 | 10.6 | 132 | 142 |
| Each batch is sent at once: the cost of sending it before it is durable | 3.5 | 7.7 | 11.1 | 133 | 148 |
| No confirmation at all | 0.4 | 2.0 | 7.5 | 116 | 128 |

**We had expected the wait for batches to matter, and it does not.** So neither running first nor sending early is worth its code. Nor did naps matter, and they stay. Rounds overlap only after 2 ms, for distant zones:
after 60 µs, `sysbench` fell from 6,535 to 3,631. Requests gather for up to 1 ms, to bound the cost of a few busy replicas; that gain was not measured.

| The same build | Confirmed | Not confirmed | Target |
|---|---|---|---|
| One connection's 500 look-ups a second, beside 30,000 payments: median; p99 | 1.6; 6.9 | 0.3; 1.1 | 0.5 |
| The same if the writer confirms for the replica | 3.2; 15.6 | | |
| 500,000 pipelined look-ups a second, all served: median; p99 | 6.9; 25 | 0.6; 4.5 | p99 of 10 |
| The p99 of 60,000 payments beside those | 38 | 24 | |
| `sysbench`, a second | 6,258 | 9,912 | 8,805 |
| `assorted@orm` | 32,441 | 38,066 | 38,289 |
| `assorted@history`, on an empty table | 164,126 | 334,306 | 307,815 |

One connection's waits include its own queue. In the last row only 13 cores were busy, and each read took three locks that all loops share. One task on each loop now waits for that loop's reads (`server/src/read_waiters.rs`).
That change, TPC-C, PostgreSQL beside it, and the gains for snapshots and early results were not measured.

A batch's acknowledgments confirm the epoch too, at the leader's next tick. Counting them sooner cannot help, since an echo needs no fsync.

## What keeps it safe
| Rule | Why |
|---|---|
| An echo names the boot and position that the leader has checked, and the node first reads the hypervisor's counter and its revocation | The network's thread skips the journal's checks, and an old disk has forgotten its fence |
| The panel leaves out doubted boots, and has both sets of a change before that is recorded | Other threads count echoes, and must count as the leader would |
| A replica judges its echoes by the panel in the writer's answer | An earlier panel may name voters that no successor would fence |
| An answer is no sign of the writer's health | The leader's thread has no part in it, and may be stuck |
| Locks, writes, sequences, side effects and errors leave the snapshot | A successor could contradict each |

A second reader found that early results skipped the lease along with the confirmation, so a writer that was cut off showed old rows for two seconds. They now need a running lease.

Echoes do not go through relays. A writer that reaches no group's four voters directly confirms its reads at each heartbeat.

## Tests
`sim/tests/scenarios/confirmations.rs` counts a read's hops and messages, with an fsync so slow that a wait for one would show. The planted bugs 70 to 76 each break one of the rules.
The seeds caught 71 and 72, and the older 10 and 15, each within 80 seeds. Scenarios catch the other five, and 27; the seeds were not tried on those.
