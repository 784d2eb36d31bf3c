# Replicas pass the feed on

**Problem.** On separate machines, with 12 storage nodes and 15 replicas, the writer sent 206 MB/s at
60,000 payments a second, and 78 MB/s with two replicas. Most of its network went on fifteen copies of
the same bytes. With plain clients the thread that carries its traffic was then 92% busy, and it fell
behind, at 56,081 a second. With two replicas it was 83% busy, and kept up in one run of two.

| Option | |
|---|---|
| Send less often | Saves messages and no bytes. Every 2, 4 or 10 ms gave the same p99. |
| Feed replicas from storage nodes | No node has a whole batch, and none knows at once that it is durable. Not built. |
| Each replica picks a parent | Needs discovery and a rule against cycles, and freshness would pass through the parent. Not built. |
| **The writer names, in each message, who else is to have it** (`530bce2`) | One message for each zone. |

**Why the last.** It adds no state that can be wrong. Every replica still probes the writer, so its
freshness (R10) and its floor rest on nobody else, and batches are durable whoever brings them. The
writer sees from the probes when a replica is 150 ms behind or silent, and feeds it directly for the
next five seconds. So a replica that dies or hangs costs its neighbours about 0.2 s of lag, by the
timeouts, against the second at which they would refuse reads. `sim/tests/scenarios/feed.rs` kills and
pauses those that pass the feed on, and cuts every link between replicas.

**Its price** is a hop of lag for four replicas in five. A replica on the writer's own machine spares
no network, so it is fed directly. `fan_out = "direct"` turns sharing off.

**Measured** on one busy machine, each node at an address of its own, 20,000 payments a second, one run
of 8 s each way: the writer sent 30 MB/s in place of 62.
