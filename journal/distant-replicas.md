# Look-ups on replicas that are far from storage

**Decision: nothing changes.** We built a design in which every replica sends its own echoes beside its question, to one of four groups, once the writer's rounds take 1.5 ms or more.
It halved a read's wait in the simulator. **With real processes it did not shorten look-ups, and payments' p99 rose from 23 and 43 ms to 112 and 78.** So it was taken out. The code and its tests are in 619d3155.

**The target of 500,000 pipelined look-ups a second is timed for the first time, and missed.** All are served, at a p99 of 14 to 15 ms where 5 is wanted.

## The problem
On [separate machines](first-bad-days.md), 100,000 plain look-ups a second on fifteen replicas waited 29 ms at the median and 73 at the 99th percentile. A trip took 3 to 14 ms there, and a look-up made three in turn.
The rule that many busy replicas share the writer's echoes had been [chosen on one machine](fresh-reads.md), where a trip takes a fraction of a millisecond and CPU is what counts.

With a round trip of *r*, at least 2 ms, these are a look-up's mean waits behind its client's own trip. They are arithmetic.

| Stage | Sharing the writer's echoes | With its own |
|---|---|---|
| For the replica's next question, which overlaps the last after 2 ms | 1 ms | 1 ms |
| The question and its answer | *r* | *r* |
| For the writer's next round | 1 ms | |
| That round | *r* | Beside the question |
| For the feed, which a neighbour passes on | Mostly hidden by the round | Up to a hop within the zone |
| With *r* = 3 ms | 8 ms | 4 ms, and up to 1.5 |

The floor is *r*, since without a clock nothing but a message that leaves after the request can show that there is no successor.

## What each change gained in the simulator
The simulator's scenario `distant_reads` has fifteen replicas, eighteen storage nodes, commits without a pause, and hops of 1.5 to 1.65 ms. It charges no CPU.

| | A read's mean wait, ms | Replicas' echoes a second at the busiest node |
|---|---|---|
| The first 60 ms, before the writer has found storage far. This includes making connections. | 9.4 | |
| Each replica sends its own | 4.8 | 6,000, by adding up the three groups' |
| And they are spread over the groups | The same | 3,200 |

Replicas are assigned by their random ids, so the three groups had 3, 4 and 8 of them. An echo [costs storage about 55 µs](tracing-a-read.md), so 6,000 a second would take a third of a core.
By arithmetic, the writer's own rounds fall from about 500 a second to 20, which spares its network some 5,800 messages a second. It still has each question and its answer, up to 15,000 a second.

## On a quiet machine
One build with switches, 4154a471, without LTO, on 32 cores that ran nothing else. It had fifteen replicas, six storage nodes, 500,000 riders and 60,000 payments a second. Each figure is one run of 4 s, by its `scripts/trial.sh`. Waits are in ms.

| 100,000 plain look-ups, `--round-trip-ms 3 crowd` | Look-ups' p50 | p99 | The mean wait for the writer's word | Payments' p50 | p99 |
|---|---|---|---|---|---|
| Sharing the writer's echoes | 22.8; 18.3 | 48; 29 | 19.3; 16.0 | 19.8; 13.5 | 43; 23 |
| Replicas' own | 21.0; 20.5 | 53; 54 | 13.4; 13.3 | **27.1; 30.6** | **78; 112** |

**Wrong guess: that a trip keeps its length when messages are added.** The wait for the writer's word fell by a quarter, but storage sent three to four times as many messages, and the rest got slower.
Both waits are far above the arithmetic's 8 and 4 ms. We suspect the four Python processes that delay packets, and did not check. But the tunnel between separate machines is short of packets too, so that is no reason to keep the design.
Six nodes also leave nothing to spread over. It deserves a run on separate machines with eighteen.

| 500,000 look-ups, `lookups-pipelined`, no delay | p50 | p99 | The mean wait for the writer's word | Payments' p99 |
|---|---|---|---|---|
| **As released** | **5.5** | **13.7** | 3.1 | 16.9 |
| With the design above, which stayed idle | 5.8 | 15.0 | 3.2 | 21.4 |
| That, and the next question waits 0.4 ms after an answer, for connections to read again | 8.9 | 19.1 | 4.7 | 30.3 |
| That design, and questions overlap after 0.8 ms | 6.6 | 17.0 | 3.6 | 27.8 |

Neither change of pacing helped. `steady`, with no delay, waited 3.2 ms for the writer's word as released and 3.4 with the idle design. Its 450 clients are too few for that: their p99 was 94 ms, and with the design they fell behind, at 95,000 a second.

It gained nothing [on separate machines](the-whole-bad-day.md#the-full-rate) either.

## Options
| Option | Verdict |
|---|---|
| Every replica always sends echoes | Near storage, fifteen replicas ask up to 15,000 times a second. That would be 90,000 echoes, or five cores of storage's. |
| Storage answers the writer's echoes straight to the replicas | Three hops in place of four, and six messages for each replica all the same. Not built. |
| Judge distance by the quickest recent round | One lucky round on a congested network would undo it. Slow rounds must instead outnumber quick ones by three to one. |
| Let replicas decide | A replica's answer includes the writer's round only while it shares that, so it would be timing its own choice. |

While storage is far the writer still makes a round every 50 ms, to see when it is near again.

## What kept it safe
Both ways of confirming were safe before, so the verdict on distance costs only time if it is wrong. The other groups' panels are replaced together with the writer's own, under one lock, before the leader acts.
A planted bug that keeps them past that was written, and not run. A replica is given another group's panel only while the leader trusts every voter of it.

## What still stands in the way
- **Even that design leaves two trips,** the client's and the replica's. At 3 to 14 ms each, 12 ms is out of reach, and the floor that the target names has only the first.
- **A pipelined connection waits about twice as long as a plain one,** by reading `server/src/connection.rs`. It does not read its socket while it waits for an answer. When it does, the next question has just left,
  so it waits for the rest of that one and all of the next, and its new requests wait in the socket meanwhile. Reading ahead, with a time of arrival for each read, would fix that for a system call a request. It is not built.
- A replica with few requests sets no timer for overlapping. A request that just misses a question waits for that answer before it asks, unless another request follows it.
- **`pgbench -S` on the writer is unchanged.** [Its time is known](ordinary-transactions.md): a lone read takes 0.38 ms, and 0.14 with no confirmation, and 128 clients make 187,000 a second against 327,000.
  So the gap to PostgreSQL, which confirms nothing, is R11's round. Only polling has shortened that, to 0.26 ms, at a core for each loop.
