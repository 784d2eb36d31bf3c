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
| Deposing a holder that is still recovering | After 2 s | Doubles with each recovery in a row that was cut short, up to 32 s. So does the holder's own limit on recording its cut |
| A storage node's calls at start | Given up after 1 s, and repeated after 100 ms | Waited for up to 16 s while etcd is slow, and repeated after up to 6 s |
| Hedging a read of etcd | After 100 ms, always | The delay doubles until a member answers promptly |

The holder's fences and heartbeats keep their fixed periods. They go through relays, and it already dials
only fifty unreached nodes at a time.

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
