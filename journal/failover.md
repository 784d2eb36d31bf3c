# Failover, measured

**Decision.** A replica claims the epoch soon after it loses the writer, but asks the storage nodes first whether
they still hear it. A writer that is cut off keeps its epoch and closes its connections. Replicas read the pages
that the log changes, so that they take over with a warm cache.

**Problem.** A client's next commit must come 1.5 s after the writer is killed and 3 s after it goes
silent, and the rate must be back within 5 s.

**Where the time goes.** A replica waits 0.2 s on a closed port, or 1.2 s on silence, and asks the
storage nodes whether they still hear the writer. After its claim it waits 0.6 s for the old lease
(R11). Recovery itself is some 25 ms, as a switchover shows: it has neither wait.

**Measured** with `scripts/faults.py`: a release build on one quiet 32-core machine, 12 storage nodes,
400 groups, two replicas, 60,000 payments a second in an open loop. Each database node has a network
namespace, and a partition pulls the writer's cable. Median and worst of ten trials, in seconds; every
acknowledged payment was found afterwards. The first trials' timelines are in `docs/figures/`.

| Fault | Next commit | Target | Claim to open | 90% of the rate | p99 under 100 ms |
|---|---|---|---|---|---|
| *Embedded store, 4.1 to 5.8 GB, at c0c11ec* | | | | *target 5* | |
| `kill -9` | 0.88, 0.99 | 1.5 | 0.622, 0.630 | 1, 1 | 2, 3 |
| `SIGSTOP` | 1.91, 1.92 | 3 | 0.624, 0.632 | 2, 2 | 4, 4 |
| Partition | 1.90, 1.93 | 3 | 0.622, 0.632 | 2, 2 | 4, 4 |
| Switchover | 0.14, 0.17 | 0.5 | 0.024, 0.036 | 0, 0 | 1, 1 |
| *etcd of three members, under 1 GB, at 6608e6c* | | | | | |
| `kill -9` | 0.94, 1.03 | 1.5 | 0.623, 0.633 | 1, 1 | 2, 2 |
| Partition | 1.97, 1.99 | 3 | 0.624, 0.633 | 2, 2 | over 2 |
| Switchover | 0.21, 0.23 | 0.5 | 0.023, 0.033 | 0, 0 | 1, 1 |
| *The same on a busy machine, with a load average of 40 to 57; a little earlier; 1 million riders, 20,000 a second* | | | | | |
| `kill -9` | 1.17, 1.44 | 1.5 | 0.675, 0.708 | 1.5, 2 | 3, over 3 |
| `SIGSTOP` | 2.09, 2.69 | 3 | 0.636, 0.725 | 2, 3 | over 3 |
| Partition | 1.99, 2.24 | 3 | 0.622, 0.694 | 2, 3 | 3, over 3 |
| Switchover | 0.35, **0.68** | 0.5 | 0.046, 0.074 | 0.5, 1 | 1.5, 2 |
| `kill -9`, and of etcd's leader too | 2.06, 3.02 | | 0.667, 0.691 | 2, 3 | over 3 |

The last two columns are in whole seconds, and "over" means that the trial ended first. No claim can be made while etcd holds its own election.
The client asks every host for its role each 25 ms; libpq
must first wait out `connect_timeout` on a silent one.

**Against size and uptime.** Recovery reads only what lies above the durable point, so it should be flat.

| Volume | Writer's age | Switchover: claim to open | `kill -9`: claim to open; next commit |
|---|---|---|---|
| Under 0.6 GB (etcd) | 4 s | 0.023 | 0.623; 0.94 |
| 4.1 to 5.8 GB | 6 s | 0.024 | 0.622; 0.88 |
| 4.1 GB, one trial | 124 s | | 0.622; 0.99 |
| 5.8 GB, one trial (6608e6c) | 422 s | | 0.632; 1.01 |
| 6.6 GB (c43e9be) | 3 s | 0.023 | |

The last row's pause was 0.21 s, and 0.25 s at worst. Volumes over 7 GB and ages of hours were not tried.

**Lag.** With 15 replicas and 5,000 look-ups a second, a commit was visible 7.1 ms after its
acknowledgment at p99 in the median of ten windows of 5 s, and 8.0 ms in the worst (target: 20 ms). No
sample on any replica took over 13 ms. That is at c0c11ec with 4 million riders; for the main job's
100,000 look-ups, see [the measurements](measurements-new-ledger.md#the-main-job).

## Partitions
The audit had reported up to 9 s without a commit under its proxy, and 8.2 s on separate machines.
We suspected failover of both, and were mostly wrong.

- **The 8.2 s was the power cut of every machine.** The logs show the first node started again some
  6 s after it, and the writer open 0.08 s after the last.
- **The audit's figure covers all its faults,** among them those in which commits *must* wait. Taken
  fault by fault in two runs, the longest gap was 5.9 s, of which 5 s were such a wait. We did not see
  9 s again. Its proxy also held up new connections while it read `/proc/net/tcp` (mended in e2159d3).

But going through those runs found two real faults.

- **A writer that could send but not receive took 2.9 to 3.1 s to replace,** against 2.0 s otherwise. It
  went on telling storage nodes that it heard them for a second, and only then did the 1.2 s begin. Now
  it does so for 0.3 s, and the same five cuts of the audit took 2.2 to 2.3 s (both on a busy machine).
- **A writer that was cut off kept its clients for as long as the partition lasted.** Nobody could tell
  it of its successor, and a commit may not be reported as failed (R2). We weighed three cures. *Stepping
  down* turns a short loss of the network, while the metadata store is down, into an outage. *Failing
  the replies in the engine* was written, but it put a test on every reply's path and left idle pooled
  connections behind. So after 1.5 s without word from storage or the metadata store, the node keeps its
  epoch and closes its connections; a waiting commit gets `08007`.

## A warm cache
We had assumed that a replica is warm because it applies the log. But it applied the log only to
pages that it had, so one that nobody read from, or that had been restarted or deposed, stayed cold
for ever. The options:

- *Let the warmest replica win.* It delays every claim, and does nothing when all are cold.
- *Have the writer publish its hot pages.* Exact, but a new message, and work for the writer.
- *Read the pages that the log changes, while the cache has room.* The log already names them.

Only the third was built, limited to 1,600 pages a second: 13 MB/s, so over a minute for each
gigabyte. These trials come every few seconds, so many promote a node that is still cold.

A writer that hands over now keeps its cache, since all of it is durable by then. At 851750e it did
not: the third switchover made 17,682 payments in its first second, and eight of ten still had a p99
over 100 ms after 3 s. In the table above none lost a tenth of any second's payments. A writer that is
deposed still drops its cache, which may hold commits that were cut.

A successor also asks storage which pages changed between its position and the cut, and drops its
whole cache if nobody says. It used to give each zone 100 ms. Now the last wait is 700 ms, which
costs nothing unless the fleet is that slow.
