# Failover, measured

**Problem.** A client's next commit must come 1.5 s after the writer is killed and 3 s after it goes
silent, and the rate must be back within 5 s.

**Where the time goes.** A replica waits 0.2 s on a closed port, or 1.2 s on silence, and asks the
storage nodes whether they still hear the writer. After its claim it waits 0.6 s for the old lease
(R11). Recovery itself is some 30 ms, as a switchover shows: it has neither wait.

**Measured** with `scripts/faults.py` at 851750e: a release build on one quiet 32-core machine, 12
storage nodes, 400 groups, two replicas, 60,000 payments a second in an open loop. Median and worst
of ten trials; every acknowledged payment was found afterwards. The first trials' timelines are in
`docs/figures/`.

| Fault | Volume at the start | Next commit | Target | Claim to open | 90% of the rate |
|---|---|---|---|---|---|
| `kill -9` | only 4 million riders | 0.87 s, 0.91 s | 1.5 s | 0.631 s, 0.637 s | 1 s, 1 s |
| `kill -9` | 4.2 GB | 0.88 s, 0.90 s | 1.5 s | 0.631 s, 0.634 s | 1 s, 1 s |
| `SIGSTOP` | 5.3 GB | 1.91 s, 1.94 s | 3 s | 0.632 s, 0.634 s | 2 s, 3 s |
| Switchover | 5.6 GB | 0.15 s, 0.16 s | 0.5 s | 0.033 s, 0.044 s | 1 s, 2 s |

The last column is in whole seconds. Latency takes longer than the rate, because a backlog has to be
paid off: p99 was under 100 ms again 2 to 3 s after a kill at 4.2 GB. It was not yet so when the
trial ended in three of the pauses (5 s), one of the first row's kills (3 s) and eight of the
switchovers (3 s).

With 15 replicas, a commit was visible 16.6 ms after its acknowledgment at p99, and 59 ms at worst
(target: 20 ms at p99). That is one run of 15 s, with all replicas' samples taken together.

Not measured: a network partition, etcd in place of the embedded store, and uptimes over minutes.
The client asks every host for its role each 25 ms; libpq must first wait out `connect_timeout` on a
silent one.

## A warm cache
We had assumed that a replica is warm because it applies the log. But it applied the log only to
pages that it had, so one that nobody read from, or that had been restarted or deposed, stayed cold
for ever. The options:

- *Let the warmest replica win.* It delays every claim, and does nothing when all are cold.
- *Have the writer publish its hot pages.* Exact, but a new message, and work for the writer.
- *Read the pages that the log changes, while the cache has room.* The log already names them.

Only the third was built, limited to 1,600 pages a second: 13 MB/s, so over a minute for each
gigabyte. These trials come every few seconds, so most of them promote a node that is still cold.
The switchovers show the cost: the first two kept the full rate, and the third, which we take to
have gone to a former writer, made 17,682 payments in its first second.
A writer that hands over could
keep its cache, since all of it is durable by then; it does not yet.

A successor also asks storage which pages changed between its position and the cut, and drops its
whole cache if nobody says. It used to give each zone 100 ms. Now the last wait is 700 ms, which
costs nothing unless the fleet is that slow.
