# A quicker failover

**Decision.** No successor waits for the old lease. A writer that has closed its port and its connections is replaced at once. A silent one gets 0.75 s if it has been punctual for a minute, and 1.2 s otherwise.

**Problem.** Commits stopped for 0.96 s after a kill and 1.86 s after a pause, against targets of 0.3 and 1.0 s. [Recovery itself takes 25 ms](failover.md).
The rest was three timers: 0.6 s for the lease, and 0.2 s on a closed port or 1.2 s on silence.

## What the wait for the lease protected
| It covered | Now |
|---|---|
| Reads, on the writer and on replicas | It did not. Each waits for a confirmation that is asked for after it, and a fenced writer gets none. |
| A manifest's date, by which it has every commit (R19) | The date is that of the last confirmed round, which is true whatever the clocks do. |
| 0.4 s for the archive's veto (R22) | The veto has its own wait, which ends with the answer. We first cut it to 0.25 s to fit a scenario's bound. But the question takes several requests in a row, so it is 0.4 s again. A dead store adds that much to a failover, which is still 0.2 s quicker than before. |
| That a deposed writer takes no login, and fails `/writer` | Both wait for a confirmation, as reads do. That costs a round trip, and holds whatever the clocks do. |
| By luck, that a writer which is cut off closed its connections first, at 1.5 s | Given up. An idle holder of an advisory lock is told up to 0.7 s after the successor opens. Its next statement fails, as before. |

We also weighed counting the wait from the fenced nodes' last echo. That is free after a pause, but a kill would still cost 0.6 s.

The simulator's `OneLease` demanded that leases never overlap, so it is replaced. `OneWriter` demands what reads rest on: no round that began after a successor opened is confirmed.
Planted bug 11 confirms on one echo, and was caught twice in 341 seeds.

## Evidence in place of time
A closed port alone may be a firewall, and a closed connection alone may be dialled again. A busy process causes neither. So storage nodes now say whether the leader has hung up,
and a replica claims at once if three of a group say so and its own dial is refused. Behind relays few nodes have a connection to the leader, and the 0.2 s remain.

Silence has no such evidence. One shorter timeout for all would depose writers on busy machines. But those make many short delays before a long one, so the shorter timeout applies only
after a minute in which no two answers were 0.2 s apart. A machine that stalls for 0.75 to 1.2 s without such warning now causes a failover.

## Measured
The `quick` build on a shared 32-core machine with a load average of 16 to 114: six storage nodes, 24 groups, two replicas, the embedded store and no archive. One client for each node tried an insert every 10 ms
on a connection that it kept open. So these times have no login, no search for the writer, and no load.

| Next commit after | Before, median in s | Now, median and worst in s | Trials | The gain is from |
|---|---|---|---|---|
| A pause, within a minute of a delay or a start | 1.87 | 1.27, 1.27 | 3 | The lease, 0.6 s |
| A pause, after a punctual minute | The same | 0.81, 0.83 | 5 | That, and 0.46 s from the shorter timeout |
| A kill | 0.84 | 0.059, 0.074 | 7 | The lease, and 0.18 s from the hang-ups |

In the outside check's `cut-writer`, with etcd and no punctual minute, writes resumed after 1.27 to 1.48 s, and after 0.2 s when the links were reset.
Ten minutes of 1,000 payments a second, at the lowest priority on the same busy machine, had no failover. The slowest payment took 132 ms, so that run came nowhere near the timeout.

**Not measured:** 60,000 payments a second, and relays. A writer that is cut off still closes its clients' connections only after 1.5 s.
