# Cold keys in any order: one shared round trip, and no queue

**Decision.** The probe is the one proof that needs no order of keys, so it is made cheap enough to carry every key. A node's probes
share a message, 1,024 may be outstanding at it, and each group's go to one *home* among all six copies. A probe is now a read that is
wanted only if the key is there (rule R14). Pipelined requests send for their rows before their turn.
**No target has been shown to be met:** every figure here is from a machine that was shared, and mostly had several times as much work as cores.

## The problem
The aged ledger had only been timed with one rising range of keys, on loopback. On separate machines two ranges took the p99 from 31 ms
to 2.3 s. So `bench --keys` now makes eight ranges or random keys, in the history too, and `scripts/benchmark.py --round-trip-ms` delays the
nodes' packets. The kernel had no netem, so they pass through a tun device.

All runs have 10,000 riders with 600 rides, caches of 8 MB, six storage nodes with their files in memory, and one replica. Each began
with a start of the whole cluster, and lasted 5 to 20 s. These are at 1806c939, with a round trip of 2 ms and a few idle cores.

| Keys | Clients; offered a second | Made | Probes a payment | A probe's mean, ms | Waits a payment |
|---|---|---|---|---|---|
| Eight ranges | 16 pipelined; 6,000 | 6,042, with a p50 of 473 ms | 1.1 | 3.3 | 0.68 |
| UUID index | The same | 3,904 | 1.0 | 3.5 | 1.0 |
| Random | The same | 3,757 | 3.8 | 3.4 | 1.3 |
| Random | 600 plain; 12,000 | 11,183, with a p50 of 1 s | 3.2 | **45.6** | 1.2 |

There were two queues, and neither was work.
- **On a connection,** each call waited for its round trip before the next began. Sixteen links at 3.5 ms make 4,500 a second.
- **On the writer,** 64 probes could be outstanding at each of two near copies. At 3.4 ms that is 38,000 a second, and the last row asked for just that.
  Random keys need 240,000 for 60,000 payments, since three entries and the payment each go to a cold leaf.

**The regression with UUID keys was not bisected.** f064343c has no probes at all, and reads each leaf. Reads spill over all six copies at 64 each, while
probes kept to two. So the second queue is the likely cause. No old build was run.

## What changed
| Change | Why |
|---|---|
| One message for a node's probes, and one for its answers | The writer's messages for a payment with random keys fell from 4.0 to 0.7. |
| A bound of 1,024, and a queue for each node | One full node held up all the others' probes. Storage serves page reads first, so a node without filters holds up no commit. |
| A home copy, chosen by a hash of group and node | Each filter is kept once, in any zone, so all nodes' memory serves. A writer in another zone finds them in place. It costs two probes in three the trip to another zone. |
| Storage reads the page when its filter says "maybe" | A false positive cost a second round trip and a frame. A retry of an old key now gets its row in the first. |
| Filters are sized for a full leaf | One that was made after a split gave four false positives in a hundred before the next. |
| Filters are made in one lap of a segment, for all probed trees | Walks began anywhere, kept to one tree and gave up among other trees' pages. |
| `storage_cache_mb` is a third of the machine | It was 256, whatever the node held. |
| A new writer of a large volume probes at once | It read leaves until its cache had filled, and shown that they do not come back. |
| A connection shows the session its waiting Binds | Ranges on replicas, and calls that leave their group, have no group to fetch for them. |

The gains were not measured one by one. With groups off, a round trip of 10 ms and reads of 30 to 45, the last change left these waits for a payment:
0.06 with eight ranges and 0.16 with random keys, where the table above has 0.68 and 1.3.
No run with idle cores was made after the changes. These offered 1,000 a second on 16 pipelined connections, at a load average of 150. The UUID ledger had 2,000 riders.
The machine made the earlier build's probes twice as slow, but at 20 ms each its 16 connections could not have made 1,000 either.

| Keys | Build | Made | p50; p99, ms | A probe's mean, ms | Misses a payment |
|---|---|---|---|---|---|
| Random | Before | 213 | 6,455; 19,137 | 42 | 0.08 |
| | After | 943 | 129; 672 | 20 | 0.60, a third of them inner pages |
| | After, with groups off | 980 | 90; 297 | 16 | 0.09 |
| UUID index | Before | 352 | 5,669; 13,697 | 35 | 0.09 |
| | After | 987 | 74; 189 | 14 | 0.09 |

Why groups miss so much more was not found. Offered 3,000 to 6,000 a second, with probes of 30 to 60 ms, random keys made only 555 to 2,100, with groups or without.
Each payment then took 6 to 10 probes, since calls that had been foreseen were refused for overload.

## The four proofs
| Proof | Works for | At 4 TB, by arithmetic |
|---|---|---|
| A summary's ceiling | Keys that rise | With the windows, the writer's 9 to 11 GB of inner pages. A blind write needs the summary's room in any case. |
| Its window | Keys that come up to 32 late in their leaf | 40 bytes or more for each leaf that is written to |
| The writer's filters | A few slow ranges | A third of its cache at most. A UUID index would need 67 GB. |
| A probe | Any key | About 1.5 bytes a key, once in the fleet: 75 GB for a UUID index of 49 billion, or 4 GB on each of 18 nodes. With random ids, all four keys of each payment take 290 GB. |

Switches turned the first three off, so that probes took their keys. **Nothing was deleted.**

### The race
Eight ranges, 5,000 offered a second, groups off, one run each. The last two were refused for overload, which wasted some probes.

| | Probes a payment | Misses | Log, bytes |
|---|---|---|---|
| All four proofs | 1.5 | 0.053 | 181 |
| No filters on the writer, and always probing | 2.7 | 0.024 | 169 |
| No windows either | 2.7 | 0.021 | 152 |

So windows spared nothing here and cost a tenth of the log, and the writer's filters may spare up to half of the probes. With one rising range both spare a
plain client its only round trip, and that was not raced. It takes a quiet machine to say whether either can go.

**Filters that are stored with the layers were not built.** One for each layer makes a probe ask a dozen. One for each leaf has to be brought forward
after a start through layers that have been merged since, and a mistake there is a double charge. With homes, a failover loses no filter, and a storage node's restart only its own share.

## Wrong guesses
- That a wait could be counted by polling its future once more. The tests' store yields once in each read, so the extra poll removed that yield, and a test of an open bug stopped failing.
- That every foreseen request runs. Those that were refused for overload left their probes behind, which filled their room, and the connection then foresaw nothing.
- That a row which a probe brings needs no hint. The applier would then have read a full leaf itself, with all commits waiting.

## Evidence
The simulator's seeds from 390,000,000 insert random keys under caches of 16 to 64 pages, and probe some before their transaction begins. Its referee compares each "absent",
and each page that answers a probe, with the log.

| Planted bug | Found by |
|---|---|
| Storage calls a key absent when it has no filter | The simulator, in its first seed |
| A probe is trusted though a later commit wrote its key | The same |
| A filter that is made in bulk lacks the tail's keys | The simulator, within 45 seeds |
| A row that a probe brings is trusted despite a delete in flight | **Not by the simulator** in the few hundred seeds that ran. A test of the engine stages it, and fails with the bug. |
| A probe is trusted in a later term | A test of the engine. It was not hunted in the simulator. |

A model that had not written this tried it on real processes, with a writer's cache of 4 MB. Six pipelined clients sent 920,000 calls, with groups always on and off, and each
answer was compared with the client's own record. They were new random payments, 150,000 retries, and inserts, deletes and reads of UUID keys. Meanwhile storage nodes were killed, paused and
wiped 27 times, and the writer was killed 8 times. No answer was wrong, nothing was lost, and `verify` found no problem.
With one storage node of six paused for 5 s, a probe's mean went from 1.2 to 1.3 ms, and hedges from 291 to 309. The machine was crowded, and the load 500 payments a second.

## A connection's batch was the next queue
On separate machines, random keys reached 56,000 payments a second of 60,000, with a third of the writer idle. Every group was parked, with 108 calls on average, 65 a second on each of 8 loops.
A lane may have 64 parked groups, so lanes were not the limit. But a connection has one batch out at a time, of at most 64 calls. For 16 connections and 18 ms a batch, that is 57,000 a second.
So the batch after one that waited for storage may have 256 calls. In the server's test, 576 cold calls then take at most four parked groups, where they took nine. **It has not been timed on separate machines.**
Several batches in flight for one connection were not built: a later one would have to wait for each earlier one's fate. The price of the larger batch is a longer poll, which may cost the loop its thread.

## What still stands in the way
- **A group waits for the slowest of its reads, and gives up after 100 ms.** With reads of 40 to 50 ms, a sixth of the calls left their groups and were probed again.
- **Bytes written were not reduced.** Nothing here touches them but that fewer page reads call for fewer merges.
- After a storage node's start, its probes read pages until the lap ends. At 4 TB that is some 200 GB on each of 18 nodes, or about 20 minutes by arithmetic.
- Page reads still prefer the reader's zone, and spill to the others only at 40 outstanding.
- Only Binds of prepared statements are foreseen, and not `CALL`, a range with a bound, or a default such as `gen_random_uuid()`. Those rely on groups.
- A function's keys are foreseen only from the thread's cache of compiled routines. A loop that the watchdog has just given to a new thread foresees none until that has run the function twice.
- No failover was timed under this load.

    scripts/benchmark.py --riders 100000 --rides 600 --cache-mb 75 --keys random --round-trip-ms 2 --lookups 50000 --seconds 600 steady-links steady kill
