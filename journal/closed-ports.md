# Closed ports in place of repair's grace

**Decision.** A storage node whose port refuses connections, and which has missed two heartbeats, is away at once. If three voters of a group are lost within two seconds,
a standby that has caught up becomes that node's learner without the grace. Seats still change only by R8 and R13, so P2 is untouched.

**Problem.** With the writer, a zone and a node killed, the next commit came after 2.2 to 3.4 s, against a target of 1 s.

| Seconds after the kill, in one run each | Before | Now | What changed |
|---|---|---|---|
| The claim | 0.08 | 0.09 | |
| Standbys are recorded | 0.50 | 0.31 | Suspicion takes 0.1 s on a closed port, in place of 0.3 |
| The volume opens | 2.27 | 0.50 | No grace; and reviews come every 20 ms in place of 100, which was not measured apart |
| The longest gap between payments | 2.41 | 0.61 | |

The log notes standbys only every 0.2 s. We first blamed the second after which a silent node is called away. That delays only a writer that survives: a successor has never heard the node.

## Why this is not [the short wait that lost](standbys.md#why-the-short-wait-lost)
| That one | This one |
|---|---|
| Replaced a node whose disk stalled | A busy or paused process keeps its port open. |
| Replaced a node that restarted while a zone was out, which left others in every group | That node keeps its grace, as the zone was lost earlier. A successor cannot tell, so a node that restarts just as the writer dies may lose its seats. |
| Shortened R9's timer for a writer that is out of touch | A successor hurries only if the last writer's port is closed too. Otherwise it waits until its own claim is two seconds old. |
| Ignored room | The copy is a standby, and needs spare room. It is dropped if the voters return first. |

Planted bugs 62 and 61 drop the second and third conditions.

## Measured
The fault of `scripts/faults.py zone-node-and-writer`, with 12 storage nodes, 400 groups, 200,000 riders, volumes of 11 to 106 MB, and 60,000 payments offered a second, with look-ups.
The `quick` build ran on a shared machine of 32 cores, at load averages of up to 80. Every acknowledged payment was found.

| The longest gap, in s | Before | Now |
|---|---|---|
| Processes | 2.35, 2.41 | 0.61, 0.76, 0.86 |
| Simulator, with the writer or without | 2.16 to 2.22 | 0.22 to 0.42 |

**Missed.** A node that falls silent with no refusal, as when its power fails, still gets two seconds. A paused or cut-off writer still takes [0.8 to 1.3 s](quick-failover.md):
silence offers no such evidence, and a shorter timeout would depose busy writers. A segment is still copied from one source.
