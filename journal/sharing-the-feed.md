# Replicas pass the feed on

**Decision.** The writer sends the log to one replica in each zone, and names in each message the others to which
that replica must pass it on. It feeds a replica directly while its batches come late.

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

## A slow reader is not a late delivery

On separate machines, one-core replicas that were busy with look-ups fell behind, and the writer then sent up to 183 MB/s in place of
85. It judged the route by what a replica had *applied*, so it fed each slow one directly for five seconds, and sent it again all
that it had yet to apply. That could not help a replica which was short of processor, and it took the writer's network from commits.

A probe now also says what the replica has *received*, and only that decides its route. When batches do come late, the replica is fed
directly for 0.3 s, and for twice as long each time that it happens again, up to the old five seconds.

**Measured** on one busy machine, with 15 replicas that share the feed, at 10,000 payments a second, in two runs of 8 s each. To starve
the replicas, the threads that apply the log were put on one core beside a busy loop, at the lowest priority. The table has the bytes that the
writer sent for each byte of log. Six copies and three zones make 9, and a healthy cluster sent 9.2 to 9.5.

| The route is judged | With starved replicas |
|---|---|
| By what a replica has applied | 21.7; 21.3 |
| By what it has received | 13.1; 14.6 |
| And a replica with a backlog does not ask for the feed again | 17.3; 12.6 |
| **And the one that passes the feed on keeps that duty while it is silent** | **9.2; 9.2** |

**Wrong guesses:** that the second row was the whole cure, and then that the third was. A starved replica also probes late, so the duty of passing on
went round and round, and each change of route brought batches out of order. But batches are passed on by the network's thread, which
does not wait for the one that probes. So silence now only keeps a replica from being chosen, and the duty moves when a neighbour's batches are late.
