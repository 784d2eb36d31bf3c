# Repair on a congested link

**Decision.** A pull's answer carries only the headers of the slices in it. A late step of a copy is repeated only after the source has
answered an empty step, which shows that the first answer is lost and not queued.

**Problem.** With a zone and a node lost, the writer alive and storage's links at 20 Mbit/s, repair never ended. On real processes the two nodes that took
the copies received 292 MB in 64 s and kept 34, and 183 of 400 groups still had three copies.

## Where the bytes went
The simulator shows the same, and can count each kind of message. These runs have nine nodes, 200 groups and 60 MB of pages, with 250 batches waiting behind the stall.
The two takers need 40 MB, on inward links of 2.5 MB/s each, which is 8.2 s. Each row is one run, and simulated time is exact.

| Code | Commits wait, s | Carried, MB | Chunks, MB | Pulls' answers, MB | The leader's messages, MB |
|---|---|---|---|---|---|
| Before | 94.1 | 312 | 132 | 143 | 34 |
| Only the given slices' headers | 23.7 | 110 | 95 | 1.7 | 12 |
| That, and no repeat until the link has drained | 12.1 | 50 | 42 | 1.0 | 7 |

There were two causes, and the first guess, made by reading, had only one of them.
- **Headers.** Each answer to a pull listed every batch above the durable point, about 10 kB during a stall, even when it brought nothing.
- **Repeats.** Up to 24 urgent copies each keep a chunk on its way, which is seconds of a narrow link. A step was asked for again after 150 ms without any
  answer from its source. The repeat queued behind the original, so later answers came later still. With the headers gone, each chunk still came 2.4 times.

The other guess was that segments which await a copy should stop pulling. Without the headers their pulls are 2% of the traffic, so that was not built.

## The rule for repeats
Messages may be lost, so a step must be repeated at some point. Longer timeouts would only move the collapse to a narrower link, and would slow every recovery from a real loss.
A connection keeps its order, so an empty `Trial` that is answered first proves that nothing is queued ahead of it. Pulls already work so. A real loss now costs one more round trip.
The first version kept a step's two or four tries, and [was slower on a lossy link](bugs/W8751-lost-messages-slow-urgent-repair.md). A step is now repeated as often as the link drains, which took 11.9 s in the run above.
The empty answers do not count as signs of life, or a source whose disk hangs would be waited for eight times as long.

| Each taker's link, MB/s | The links' limit, s | Before, s | Now, s | Chunks' share of the bytes carried |
|---|---|---|---|---|
| 12 | 1.7 | 3.5 | 3.2 | 93% |
| 2.5 | 8.2 | 94.1 | 12.1 | 84% |
| 0.6 | 34.1 | Not run | 47.4 | 79% |

The waits include the time to notice the loss, which is over a second. From the fault to the first commit, copies used 68% of the link at 2.5 MB/s and 72% at 0.6, against an aim of 80%.
What is left is the leader's: it resends the waiting batches, and sends each taker its whole assignment whenever a group's voters change.

On real processes, in one run on a shared machine, all 400 groups had four copies within 21 s. The takers received 83 MB and kept 80, and every acknowledged payment was found.

**Its limit.** A source counts as silent after 2.5 s without an answer, and a chunk has up to 256 KB. So a source that gets less than about 100 KB/s of the link is given up, and the copy starts again.

## Test
`crates/sim/tests/scenarios/congested_repair.rs` draws the number of groups, the links' rate and whether the writer is lost too. It fails on the old code.
