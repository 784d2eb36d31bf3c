# Losing the writer's zone and a node together

**Decision.** A successor seats [stand-ins](stand-ins.md) while it recovers, a second after its claim, in fleets of over nine nodes. etcd's election timeout is 0.5 s, and no pause of ours outlasts its election.

**Problem.** The aim is that commits stop for 3 s at most. [On 300 machines](first-bad-days.md#a-zone-the-writer-and-a-node-on-300-machines) they stopped for 7 to 10 s.
On 480, where etcd's leader survived, the claim came after 1.3 s, the standbys began to copy 0.43 s later, and they were seated only 2.25 s after the claim. The writer opened at 3.8 s, and its clients were back at 4.0 to 4.3.

## The causes
| Part | Cause | Change |
|---|---|---|
| No claim for 3.3 s | etcd elects a leader 1 to 2 s after the loss, by default. | The shipped timeout is 0.5 s, with a pre-vote. |
| | A claim that failed was paced as if it had listed the fleet, at 4 ms a node: 1.2 s, and then twice that. | One whose first small read is not answered is repeated after 0.1 s. |
| | While no member answers, the wait before a hedge grows to 0.67 s. A call that then begins with the lost member spends it there. | A member gives its list of members without a leader. One that has not given it is not waited for. |
| A replica of last resort won | Its start of 0.5 s ran from its last *failed* look. The next came 0.3 s later, and counted as trouble only after 0.25 s more. | The start runs from the look that succeeds. |
| 3.7 s with no commit | The grace of 2 s began with the claim, and only an open writer had stand-ins. | A recovering leader has them after 1 s. |
| Look-ups came 0.8 s after commits | A look that has waited for the election is followed by a rest of up to 2 s. The new scenario found this. | A storage node's word of a later epoch ends the rest. |

The second and third rows were found by reading. They fit the 3.3 and 3.7 s of that run, but its logs cannot prove them, and what each gains by itself was not measured.
The small writer's 5 s before it hands over are unchanged, since it should no longer win.

## The grace
| Option | Verdict |
|---|---|
| Count the 2 s from the writer's failure | Not built. The successor does not know when a *node* fell silent, and its predecessor cannot know how much of the wait is left. |
| A grace of 1 s for all repair | Not built. [The short wait](standbys.md#why-the-short-wait-lost) left nodes in every group. |
| **Stand-ins after 1 s** | Chosen. They need a ready standby and leave no tie. With 0.75 to 1.2 s to give the writer up, that is about 2 s from the failure. |

**The price.** The grace is also a timer of R9: a leader that has been out of touch for as long as a successor needs to replace a voter doubts even proven restarts. So that limit is now 1 s too, and one function gives both.
A doubt ends with one echo from four voters of any group, and a large fleet keeps such a group without a zone and a node. Nine nodes or fewer can seat no stand-in without a tie, so they keep 2 s for both.
A writer of 0.2 counts on 2 s, so the short wait begins only once the cluster is upgraded.

## Measured
In the simulator, the store pauses for 0.5 to 1 s as the zone is lost. The writer has not been punctual for a minute, so it is given up after 1.2 s. Segments are small, and messages have a price.

| Storage nodes; groups | Commits stop, s | The last replica serves again, s |
|---|---|---|
| 12; 24, before | 3.37 | 3.43 |
| 12; 24 | 2.37 to 2.42 | 2.42 to 2.43 |
| 24; 48 | 2.42 to 2.47 | 2.47 to 2.48 |
| 300; 400 | 2.62 | **3.08** |

**That last figure misses the aim, and fails its scenario.** It was 2.73 s in a version that ended the rest when the replica's own claim was beaten, which failed the scenario of long outages instead. The cause is not known: by the log, every replica knew the successor 1.1 s before it opened.
After outages of 1.5 to 5.1 s, a large node won in all 28 runs, and commits were back 1.2 to 1.4 s after the store.

Real processes on loopback had 12 storage nodes, three large database nodes and three of last resort. The zone, a node and etcd's leader were paused together. No acknowledged row was lost.
The machine's load was 80 to 230 on 32 cores. **Both rows ran the code from before this entry,** so they show the problem and what etcd's settings gain by themselves.

| etcd's settings | Runs | A new leader of etcd, s | The claim, s | Commits stop, s | Won by a replica of last resort |
|---|---|---|---|---|---|
| The defaults | 8 | 0.93 to 1.63 | 1.24 to 1.82 | 3.43 to 4.09 | 1 |
| Those in `deploy/` | 5 | 0.62 to 0.92 | 1.30 to 1.40 | 3.64 to 3.82, at twice the load | 0 |

A sixth run with the new settings ended before its fault, as the writer lost its role on that crowded machine.

## What stands in the way
- **The copy.** It begins 0.3 s after the claim, so 0.7 s of it are free. Anything longer adds to the stop, unless `standbys = always`.
- **Fleets of nine nodes or fewer** still stop for about 3.4 s.
- **An etcd that keeps its default timeout** adds up to 0.8 s.
- Separate machines have not run this code. By the log of the 480, the writer should open after 2.8 s, and clients need 0.2 to 0.5 s more.

## Tests
`crates/sim/tests/scenarios/writers_zone.rs` has the stop, outages of the store of any length, the waits that a predecessor counts on, and generated fleets whose successor dies as the seats move.
The first two fail on the old code. Planted bug 63 keeps the old limit on being out of touch, and a test of the rules catches it. No bug was planted for the last two scenarios. The model check has no clock in these rules and at most seven nodes, so it says only that no count has changed.
