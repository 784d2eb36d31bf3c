# Standbys that stand in for a silent voter

**Decision.** If commits wait for a voter that has been silent for 0.3 s, ready standbys take its seats at once, provided that no node would be left in every group and the leader is over 2 s old.
Its segments stay as the standbys. Otherwise it keeps its seats for 2 s, as before. A leader of over nine nodes [now needs only 1 s, and may still be recovering](losing-the-writers-zone.md).

**Problem.** While a zone was out, one more dead node stopped commits for 2.11 s, though every group had a standby that was caught up. Two of those seconds were a grace, which [the first quick seats](standbys.md#why-the-short-wait-lost) had shown to be needed.
Reading their three faults again, none applies to a fleet with four or more nodes in a zone:

| The first quick seats | Now |
|---|---|
| A node that only restarted lost its seats, and its two neighbours were then in every group | The layout is first tried out with every standby seated. If it has a new tie, nothing moves early. |
| The grace is also a timer of R9 | Only a leader that has outlasted the grace does this. |
| A suspicion began copies | Only ready standbys are seated, and the unseated segments take their places, so a wrong suspicion copies nothing. |

| Option | Commits stop, in the simulator | Verdict |
|---|---|---|
| The grace of 2 s | 2.11 s | Stays for zones of three, and when the writer dies too |
| **Stand-ins** | **0.41 s,** in zones of 4 or 8, with or without relays | Chosen. It changes no count and no format. |
| [3+3](lending-seats.md) | 3 ms | Built, and lost: 6 of 199 seeds never served again |
| 2+3+3 | Should be 3 ms | Not built. Every count of R9 and R13 assumes six voters. |

**The aim of 0.1 s is missed, and this design cannot reach it.** The 0.41 s are 0.3 of silence and one review between recording a learner and recording a voter. A node's silence has to be told from a busy moment,
which on borrowed machines lasts up to 0.2 s. Only a layout that counts the standbys beforehand needs no such wait.

A silent node still counts as an expected witness for a second. So the move also demands a group with four voters that have just answered, or it could record a change that nobody can witness.

The silence must also last twice as long as the writer waits for a relay, which is 0.8 s at most. That matters only once commits take over 37 ms, and [without it seats kept moving](bugs/W9570-a-silent-relay-cost-sound-nodes-their-seats.md).

## Tests
`crates/sim/tests/scenarios/stand_ins.rs` has the stall, a pause that costs no copy, and generated fleets in which a pause is followed by any node's loss or the writer's.
