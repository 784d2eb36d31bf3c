# Slow voters

**Decision.** The writer times a sample of its slices, from sending to acknowledgment. A node is *late* if three in four of the last half second's took three times
the usual, and 8 ms more. A group in use that lacks four prompt voters moves the fewest seats that restore them, to a standby if there is one. The rule that drains a disk after 120 s of slow syncs stays.

**Problem.** Commits are ordered, so one group with three slow voters delays them all, and while a zone is out one slow disk is enough. Only a node's own fsync was judged, above 20 ms, and nothing moved for 120 s.
With a zone out and 800 of 800 standbys ready, one disk that added 100 ms took the p99 from 17 ms to 207 for 121 s, while `status` said "Commits do not wait for it". Three disks of 15 ms, a slow link and a starved CPU were never judged.

| Option | Verdict |
|---|---|
| A shorter grace for slow syncs | Not built. It sees no link or CPU, and drains whole nodes that no commit waits for. |
| Count how often a node's acknowledgment is the fourth | Not built. With four voters up, some node is the fourth in a quarter of all batches, and the count does not say by how much. |
| Time heartbeats | Not built. They need no sync. |
| **Time one slice for each node, at most every 20 ms** | It covers all three causes, and its cost does not grow with the rate of commits: one look-up for each acknowledgment. |
| A standby as soon as a group has two slow voters | Not built. It would hide the copy's time from a third, at the price of copies that are mostly never used. `standbys = always` does that for those who want it. |
| Lend the absent zone's seats (3+3) | [Built, and not shipped](lending-seats.md). |

## What is usual
A detector is a new way to fail, so each term of the comparison answers one false alarm.

| A node is held to | Otherwise |
|---|---|
| The median of the timed nodes | A writer whose core or link serves the nodes in turn would blame the last ones. |
| The second quickest voter of each of its groups, if that is more | A hot group's own load would chase it from node to node. |
| The most that either has been during its window | When a load ends, the node that recovers last looks late. **I missed this,** and the test of ten minutes moved seats after 340 s, when syncs of 20 to 200 ms became 3 to 30. |

Seats also move only if some node of that zone is prompt, since a zone may be far away, and not from a node that is copying. A relay whose last three samples were late loses its duty first, or its whole lane would be blamed.
So nothing moves when more than half of the busy nodes are slow, or five voters of one group. A link that loses a few packets delays under three quarters of the samples, and is not caught either.

**A wrong guess.** I took a node's own fsync time to tell its disk from its CPU. But a starved process measures its syncs as slow too: one that was paused for 30 ms at a time reported 15.6 ms. Late nodes are now sent echoes, which need no disk.

**A second one.** A node that had delayed commits was kept from new seats only until it was timed as prompt. On real processes, on a machine with a load of over 200, load slowed the other nodes until three disks of 100 ms looked usual.
Evening out the load then gave them their seats back, and 95 were moved a second time. Such a node now gets no seat for that reason until five minutes after it was last late.

## Why quick seats are safe now
[They once lost](standbys.md#why-the-short-wait-lost) for three reasons.
- **Ties.** Unseating a node in a zone of three puts the other two in every group. The record that does so now also adds the empty groups that end the tie, so no recorded layout has it.
- **R9's timer.** A leader moves no seat for lateness in its first two seconds.
- **Needless changes.** One stall is one sample, and a verdict needs three. The unseated copy stays as the standby, so a wrong verdict costs no copy while a zone is out.

A *silent* voter still keeps its seat for 2 s, since empty groups cannot end a tie without it.

## Measured
In the simulator, with nine nodes, 12 small groups and a batch every 10 ms. The figure is for how long batches took over 12 ms, in two timings.

| Slow part | Three voters, no standbys, s | One voter, a zone out, standbys ready, s |
|---|---|---|
| Disk, 15 ms | 0.67, 0.71 | 0.59, 0.59 |
| Disk, 100 ms | 0.71, 0.70 | 0.69, 0.69 |
| Link, 15 ms | 0.66, 0.71 | 0.59, 0.49 |
| Link, 100 ms | 0.81, 0.81 | 0.69, 0.69 |
| CPU, 15 ms | 0.68, 0.71 | Not run |
| CPU, 100 ms | 0.90, 0.90 | Not run |

The layout did not change in ten simulated minutes of disks that were all slow with a zone out, of a writer short of CPU and bandwidth, or of one hot group.

Real processes ran on one machine of 32 cores with a load of 110 to 260, so their latencies say little. There were nine storage nodes, 400 groups, 1,000 payments a second, and disks that add 100 ms.

| Run | The writer's log | Payments |
|---|---|---|
| A zone out, 800 standbys ready, one slow disk | 267 seats moved in 0.2 s from the verdict, and none later | One second had a p99 of 207 ms, and the median second 29 ms, against 31 before. 19 of 141 seconds were over 100 ms, in bursts during which no voter was judged to delay commits. |
| Three slow disks, load 116 | 127 segments were copied and seated in 1.2 s | Two seconds had a p99 over 200 ms, and the next 15 had 21 to 51. It then rose to 4 s, with no verdict and no repair. |
| Three slow disks, load 258 | 108 segments were moved | The p99 was 149 ms before the fault, and seconds after it. |

The later bursts were the machine's, to judge by a second run of each at a load of 58 to 130, in which none came. Both runs were made before W8650 and W8651 were mended.

| Run | The p99 of the median second, before and during, ms | Seconds with a p99 over 100 ms | Payments acknowledged, all found |
|---|---|---|---|
| Three slow disks, 25 s | 12.4, 13.8 | One, of 214 ms, as the fault began | 33,372 |
| A zone out and one slow disk, 140 s | 13.4, 12.8 | One, of 205 ms, as the fault began | 149,807 |

[The try](testing/slow-voters.md) has the other cases.
