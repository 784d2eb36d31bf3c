# Backoff and budgets

**Decision.** Every retry of the control plane backs off with jitter, and whatever grows with the fleet
has a budget for each process. The pauses are unchanged, or shorter, in a fleet of a few dozen nodes, so
an ordinary failover does not wait for them.

**The problem.** With 975 storage nodes, 13 to a one-core machine, 16 database nodes, TLS and etcd, no
writer opened in five minutes. Stopping fourteen replicas ended that within 25 s, which shows that the
retries were the load. The simulator had passed with 1,000 nodes, because work took no time in it.

## What changed
| Loop | Before | Now |
|---|---|---|
| Redialling | Each link at least every 250 ms | The links that are down share about 250 attempts a second, and fewer after handshakes time out |
| Surveying a large fleet | Every 400 ms, once any node answered | Never while a sample of six groups is short of copies, since the verdict could not change. Otherwise from 1 s to 16 s apart, and 400 ms only while the evidence mounts |
| Looking for the writer | The volume's state and every registration, each 300 ms | Pauses in proportion to the fleet, and to the time that the store last took |
| Claiming | Again at the next answer from storage | Doubling pauses, from 50 ms or 4 ms for each storage node |
| Deposing a leader that is still recovering | After 2 s | Doubles with each recovery in a row that was cut short, up to 32 s. So does the leader's own limit on recording its cut |
| A storage node's calls at start | Given up after 1 s, and repeated after 100 ms | Waited for up to 16 s while etcd is slow, and repeated after up to 6 s |
| Hedging a read of etcd | After 100 ms, always | The delay doubles until a member answers promptly |

The data plane came second, after we went through every loop that sends again. None of these was seen to
cause an outage, so the figures are choices and not measurements. All the pauses have jitter.

| Loop | Pause | Budget |
|---|---|---|
| Fencing a node that has not reported | From 100 to 800 ms, and at once when it begins to answer heartbeats | Once in a round trip, through relays |
| Direct heartbeats to a silent node behind relays | From 250 ms to 2 s | Fifty nodes at a time |
| Resending a node's list of segments | From 400 ms to 2 s | Only to nodes that answer |
| Pulling a hole's slices | At once from each peer, and then from 6 to 250 ms | One peer at a time, and a pause between dials, unless commits wait |
| Reopening a copy; asking a source to rejoin one | From 100 ms to 1 s; from 500 ms to 2 s | 8 copies a node, or 24 urgent ones |
| Fetching a damaged layer | From 500 ms to 4 s | The same places |
| The applier's reloads of a page | From 20 to 320 ms, on top of the read's own backoff | One for each apply worker |
| Freeing a dropped tree | From 1 to 8 s | One at a time |
| A quarantined disk's look at the store | From 500 ms to 4 s | One call a node |

**What keeps a fixed period.** Heartbeats renew the lease, and freshness probes a replica's right to answer, so a
longer pause would stop reads. Neither dials: a link redials by itself, within the budget above. Resent slices double
their pause but have no jitter, since there is one writer and nobody to fall in step with. Retries of a local
disk's writes burden no other node.

## Measured in the simulator
A plan can now put prices on dials, handshakes, messages and the store's calls. Work queues on a core, and
is done even if its caller has given up. The prices are **estimates**, so we tried a range. At 1× a dial
costs each end 0.2 ms and a handshake 2 ms; the store takes 0.5 ms for a call, 0.02 ms for a key and 0.01 ms
for a kilobyte. Each cell is one run with 1,000 storage nodes and 16 database nodes: the simulated seconds
until there is a writer at the first start, and after a restart of all of them. A run ends at its first "none".

| Connections | Store | Before | With backoff alone | As built |
|---|---|---|---|---|
| 1× | 1× | 5.7; 7.1 | 5.4; 4.7 | 5.3; 4.5 |
| 1× | 2× | 37.5; none in 120 | 16.7; 19.7 | 10.8; 8.5 |
| 1× | 4× | None in 120 | 57.3; 65.8 | 21.0; 18.3 |
| 3× | 3× | None in 120 | 31.5; 38.8 | 17.0; 13.4 |
| 5× | 5× | None in 120 | None in 120 | 61.0; 48.5 |

The scenario in `sim/tests/scenarios/overload.rs` uses the second row, the cheapest at which the old code
failed. The model leaves out etcd's three members and their hedges. The real fleet has not been started again.

## Handshakes that meet
The story of a zone that returns failed now and then, after changes that had nothing to do with it. It looks at a commit
after 1, 3, 7, 15 and 31 ms, so its limit of 20 ms is in truth one of 15. We played it with 140 timings, and looked every 0.25 ms.

Slow commits had waited behind several handshakes on one core. Each of the 25 returning nodes dialled its next source as soon
as the last had answered, which made 4,200 handshakes a second, and by chance several came to one source together. The writer's
redials met in the same way, since their budget held only on average.

| | Commits over 8 ms | Over 10 ms | The longest |
|---|---|---|---|
| At `43b1169`, before it was seen to fail | 515 | 85 | 14.0 ms |
| Just before the mend | 534 | 102 | 15.8 ms |
| A node that is catching up pauses between dials, for 1 ms a peer and at most 50 ms | 133 | 19 | 12.3 ms |
| A process's redials also take turns, 4 ms apart | 30 | 0 | 9.5 ms |

The price is that such a node needs, by arithmetic, about a second to reach all its sources in a fleet of 75, where it took 0.2 s.
Pulls that commits wait for do not pause. Nor does a copy, which dials its group's five other nodes at once.

## Wrong guesses
- We expected the handshakes to be the cause. At 3× their price, with a cheap store, the old code still opened
  in 12.1 s. It was the store that could not recover.
- We expected backoff to be enough. But a thousand clients that give up after a second leave the store
  answering nobody, and pauses long enough to prevent that would delay every small cluster's start. Letting
  storage nodes *wait* made the time proportional to the work.
- At the highest prices claimants then deposed each other for ever, each a few seconds before it would have
  opened. That is why the limits on a recovery double.

**The price.** After a long outage of the store, a storage node may start up to 6 s after its return, and in a
fleet of 1,000 a replica may wait up to 32 s before its next claim.

**An ordinary failover is as quick as before.** With real processes on a busy machine (`quick` build, six storage nodes,
40 groups, no load, five trials each), `psql` made its next commit 0.85 to 1.01 s after `kill -9` of the writer, and 1.89 to
2.04 s after `SIGSTOP`.
