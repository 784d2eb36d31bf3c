# Standbys

**Decision.** A member of a group may have a *standby*: a segment that is recorded in the layout, is sent the log, and is never counted. It takes a seat by
becoming the learner of either member in its zone, so R8 and R13 are unchanged, and a successor finds it. A group with three voters gets one after a second of
silence, and repair seats it after its usual grace of 2 s. Groups also keep standbys while a zone is out, or always.

**Problem.** The loss of a zone and a node stopped commits until whole segments were copied. In the simulator a successor took 2.28 s from its claim to opening:
0.01 s to the cut, 2 s of grace, and the rest for the copy and for steps that each waited for the next review. On real processes the first byte was copied after 2.4 s.

| Option | Verdict |
|---|---|
| A flag on a learner | Not built. Every reader of `learner` would have to heed it, and one that did not would count a standby. |
| **A field of its own** | The code that changes voters never sees it. Seating costs one more write to the store. |
| A shorter grace for learners | Not built. A learner replaces its voter even if that returns. A standby is just dropped. |
| Suspect after 150 ms, and seat after 300 ms (5b058183) | It met the target of 1 s, but [made small faults need an operator](#why-the-short-wait-lost). |
| One segment from all its sources | [Not brought back](copying-by-pages.md). A layer still comes from one source. |

## Measured
With the grace of 2 s, commits stop for 2.16 to 2.22 simulated seconds, whether or not the writer dies too: on a small volume of 3 or 400 groups, or with standbys ready. In the outside check, on a crowded machine, the longest gap was 2.5 s. **That misses the target of 1 s.**

The table is of the short wait, and from before [the quicker failover](quick-failover.md). The zone's storage and one node are killed. The real runs are `scripts/rebuild.py --writer` and the outside check, with the `quick` profile, on one machine whose 32 cores
were overloaded several times. Each figure is one run.

| Where | Writer | Standbys | Before, s | After, s |
|---|---|---|---|---|
| Simulator; 3 or 400 groups | Lives | None | | 0.36 |
| Simulator; 3 or 400 groups, up to 30 nodes | Killed | None | | 0.87 |
| Simulator; 3 groups | Killed | Ready | | 0.82 to 0.92 |
| Processes; segments of 110 MB | Killed | None | 3.00, copying two | 1.13, copying one |
| Processes; segments of 110 MB | Killed | Ready | | 0.91 |
| Processes; segments of 50 MB | Killed | None | 2.66, 2.85 | 0.86; 0.90 and 0.92 with nothing left to copy |
| Outside check; 40 small groups | Killed | Ready | | 0.72, 0.75, 0.84 |

A failover alone took 0.87 to 0.92 simulated seconds, as seating overlaps the wait for the old lease. So by itself the early copy gains 1.9 s: its first byte came after 0.46 s, in place of 2.39.
A standby gains the copy's time. Taking each step at the next tick was not measured apart.

**Missed.** The copy ran at 21% of `dd`'s rate, and at 31% to 58% before, against a target of 80%. The copier is unchanged. Segments of 10 GB were not tried, nor was the p99 measured while standbys are made.

## Room
The leader gives a node a standby only if twice its margin would be left, and drops standbys at that margin: two journals and a sixteenth of what the node holds. Writes are refused at one journal.
The node's [ledger](room-ledger.md) also refuses a standby's copy that would take more than is spare. On simulated disks of 48 MB, 46,500 rows fitted before the first refusal with permanent standbys, and 48,000 without.

## Why the short wait lost
- **Seats changed needlessly.** While a zone was out, a disk that stalled for 300 ms, or a process that restarted, lost its seats. In a zone of three the other two were then in every group, which is [the tie](generation.md#the-tie),
  until a segment had been copied back. One real run never resumed, and another had no forecast; the logs were gone, but both fit that.
  A longer pause still does this, so a node that is in every group now gives one up even while a zone is out.
- **The grace is also a timer of R9.** A leader that is out of touch doubts restarts from the soonest time at which a successor replaces a voter. So on three copies, a pause of the writer of 0.3 s made the next restart wait for `vouch`.
- **A suspicion ignored room.** After 150 ms, a delay that any crowded machine has, a copy began at full speed on a node that might not hold it. Every standby now needs spare room.

Quick seats could still be safe where they leave no node in every group, and the leader is older than the grace. That was later built [for slow voters](slow-voters.md), but not for silent ones, and would not help when the writer dies too.

## The forecast
A node with 16 MB of layers asks a peer for zeros, twice as many each time, until that takes 25 ms or reaches 8 MB. It does so only while all of that group answer, and soon only hourly.
On links of 100 Mbit/s, with the short wait, `status` gave 11 MB/s and 7 s, and commits waited 5.4 s. Links that several nodes share are not allowed for.
