# A shorter commit on separate machines

**Decision.** A batch is sent lane by lane. The engine hears of a durable batch before the leader sends the next or makes a report. Large frames are written by their links' tasks.
A crowd's batches linger up to twice as long where storage is slow, and a round of echoes gathers a third of the busy replicas.

**None of this was timed on separate machines, and together it cannot halve a commit.** We expect about a millisecond of 9.7. The rest is mostly the writer's way out, which is bound by bytes.

[A later run](where-the-time-goes.md) with grouped calls sent as many bytes and had no such queue, so the writer was more probably short of cores.

## The path
| Stage | ms | Hops | Threads woken | System calls |
|---|---|---|---|---|
| Batching | 1.0 | | The applier, by a timer or a full batch | |
| Planning | 0.6 | | Up to seven workers, once or twice | |
| Shipping | 0.8 | | The leader | A write for each node |
| The quorum | 5.8 | 2 | On each node, a network thread and the journal's, which then waits for the disk | A read, a write to the journal, an fsync and a reply |
| Counting | 0.6 | | A network thread and the leader, for each reply | A read for each node |
| Waking | 0.6 | | The event loops | |

Up to 24 nodes there is no relay, and there is one fsync. So no hop and no fsync can go. In a later run with 18 nodes and an aged ledger, the *first* node answered after 6.7 ms, with a round trip of 2,
and storage's own part was 1.0. The writer was sending 115 MB/s through a tunnel with one thread. A batch waits in that queue, behind itself.

## Each change
| Change | Gain | How we know |
|---|---|---|
| Lane by lane | Twelve of 18 frames must leave, and not about 16. A batch waits 3.47 ms in place of 3.70, and 3.40 is the least. | `tests/scenarios/shipping.rs`, where a message costs each end 60 µs |
| Announcing before sending, and before a report | A batch that becomes durable in the turn in which another is shipped no longer waits for that, which took 0.8 ms | By reading. Not timed. |
| Frames of 32 kB and more go to their links' tasks | It halved the leader's 1.8 µs for a payment, which would fill its thread at 550,000 a second. At 60,000 only relays' frames are so large. The size is a guess. | [An earlier race](applier-at-the-peak.md), in which the applier was the ceiling and it gained nothing |
| Lingering for half of storage's wait, from 2 ms up to 4, with 700 to 1,400 rows | Up to half as many batches, for up to 1 ms more of batching. A lone commit still lingers 10 µs. | [Three](commit-stages.md) [earlier](closing-a-batch.md) races on separate machines had a p99 lower by 1 to 4 ms with batches of 3 to 4 ms, each within its noise. This rule was not raced. |
| Echoes gather a third of the busy replicas | Beside 15 replicas, payments' p99 fell from 13.6 to 9.7 ms | The entry in 51a40c64. Not timed again. With no busy replica nothing waits. |

A group of calls counts as its transactions when the applier decides how long to linger. As one commit it would have looked like a lone client.

On one machine, batches of 4 ms had cut storage's CPU from 23.5 to 13.5 µs for a payment, but raised the p99 from 8 to 10 ms. So they are longer only where storage already takes over 4 ms.

## What was not built
**Compressing frames.** We cut one of 18 nodes' journals, of a new ledger at 130 bytes of log for a payment, into pieces of a frame's size.

| Piece | LZ4 leaves | zlib leaves |
|---|---|---|
| 3 kB | 87% | 71% |
| 8 kB | 85% | 68% |
| 24 kB | 82% | 66% |

LZ4 ran at 440 MB/s. Each node's frame differs, so it would add about 0.4 ms to every batch on the leader's thread, to save a seventh of the bytes. An aged ledger was not tried.

**Pacing a replica's echoes by its requests.** A fixed 1 ms had halved a replica's CPU for pipelined look-ups. The replica already gathers for up to 1 ms, but counts reads of sockets, and a pipelining client has few.
It needs the number of requests, which the volume is not told.

## What is left
- **Fewer copies out of the writer.** It sends each byte nine times: to six nodes and three replicas. The last two lanes and the replicas are not waited for, and could be fed by storage nodes,
  which would leave four. That changes who may pass a slice on, and so needs the model check.
- With 474 nodes behind relays, shipping took 6.8 ms for each batch of 900 payments. In `benches/shipping_cost.rs` the leader's own work on a third of such a batch for 300 nodes is at most 1.6 ms, with a flat
  profile. So much of it is probably the writing of 18 frames of 60 kB, which the links' tasks now do. That was not timed, and the pace of relayed batches is unchanged.
- The leader's thread also reviews repair and writes `status`, which took about a fifth of its time in one profile. A batch that arrives meanwhile waits.
