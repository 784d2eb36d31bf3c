# Where each millisecond goes on separate machines

**Decision.** Every stage of a commit has a histogram (`b6db190`). A fleet behind relays keeps about two batches in
flight, in place of closing one every 5 ms (`d85e35e`), and a lane of more than 20 nodes has up to three relays
(`57f30f2`). At 975 nodes, thirteen to a core, these took the median wait from 169 ms to 72, and a typical
second's p99 from 265 to 104, which is still short of the target of 100. **At 18 and 75
machines nothing that we tried won, and the targets there are missed**, but for pipelining clients at 18.

**The three relays were taken out for a time.** With `57f30f2`, the simulator's fleets of 1,000 nodes never made a first commit
(seeds 69999 and 109999), and without it they do. The cause was [found later](slow-leader.md). So the figures below for three relays
are those of a design that was out for a while, and [is back](relay-designs.md).

**Problem.** At 75 storage machines the p99 was 34 to 42 ms with the writer half idle, and at 975 nodes it fell
behind. We had a commit's whole wait and a batch's, and nothing in between.

## Method
The machines were virtual, on hosts with other tenants, and their processors differ by up to a factor of two: an
8-core writer, one-core storage machines, two machines that paid, and three that looked up and ran etcd. Up to run 5
the 15 replicas shared three 8-core machines, and afterwards each had one core of its own. Everything used TLS. Traffic
goes through a tunnel with one thread on each machine and a round trip of 2 ms at least. The ledger was new, with two
million riders, and 60,000 payments a second were offered. Every acknowledged payment of every run was found.

The variants of a run took turns every 3 to 6 s, so that they shared its noise, and each had 4 to 18 s in all. A turn
inherits the backlog of the one before, so *typical* is given too: the median of its seconds' p99s. *Stolen* is how
many of the writer's cores its host withheld. The build was `b6db190` with switches, which are kept in `ef75678`.
The two changes were measured through those switches, and not again as they were committed.

## The stages
Mean and p99 in ms, before either change. Nothing waited for a page.

| Stage | 18 machines, direct (run 2) | 75, relays (run 4) | 975 nodes (run 9) |
|---|---|---|---|
| Execution | 0.02; 0.1 | 0.02; 0.1 | 0.37; 14 |
| Batching | 1.19; 3.2 | 2.50; 6.1 | 2.63; 7.7 |
| Planning | 0.40; 2.0 | 0.68; 3.0 | 0.66; 3.7 |
| Shipping | 0.40; 1.5 | 0.74; 2.9 | 1.67; 5.1 |
| **Quorum** | **3.94; 7.9** | **9.01; 15.5** | **137; 225** |
| of which a storage node's queue | 0.07; 0.5 | 0.09; 0.4 | |
| and its write and fsync | 0.36; 1.6 | 0.43; 1.5 | |
| Counting | 0.14; 1.3 | 0.18; 1.5 | 0.59; 5.0 |
| Waking | 0.50; 2.3 | 0.70; 2.2 | 1.62; 19 |
| Reply | 0.01 | 0.01 | 0.01 |
| At the client: p50; p99 | 10.9; 23.3 | 19.2; 30.5 | 146; 236 |

The stages' means add up to 6.6 ms at 18 machines and 13.8 at 75. The other 4 or 5 ms are spent in the client, and between it and
the moment at which the writer reads its request, and on the way back. So about seven tenths of a payment's wait is on
the network or in the client, and a twentieth or less on a disk. With plain clients the writer's tunnel thread was 70 to 85% busy.

**Wrong guess:** that the changes of thread matter. Shipping, counting and waking hold three of them, and come to
1.0 to 1.6 ms with all their real work. So we removed none.

## Every run
Waits are in ms. "As it was" is the behaviour before the two changes.

| Run | Storage; clients; look-ups a second | Variant | p50; p99 | Typical | Quorum | Stolen |
|---|---|---|---|---|---|---|
| 1 | 18; 2,500 plain; 100,000 | As it was | 12.2; 23.3 | 23 | 4.6 | 0.03 |
| | | Relays | 13.2; 22.9 | 22 | 6.4 | 0.01 |
| | | A batch every 4 ms, not 2.2 | 12.4; 21.4 | 21 | 4.1 | 0.02 |
| 2 | The same | As it was | 10.9; 23.3 | 22 | 3.9 | 0.01 |
| 3 | 18; 1,600 plain; 30,000 | As it was | 13.2; 27.8 | 24 | 5.0 | 0.14 |
| | | Every 1 ms, with no lingering | 14.6; 28.5 | 28 | 6.2 | 0.12 |
| | | Every 3 ms | 12.8; 26.5 | 25 | 4.7 | 0.08 |
| | | The feed every 1 ms, not 4 | 12.9; 28.0 | 23 | 5.0 | 0.10 |
| | | Real-time priority for the log's threads | 13.6; 36.1 | 26 | 5.6 | 0.10 |
| 14 | 18; 250 pipelining; 30,000 | As it was | 10.7; **19.5** | 19 | 4.4 | 0.08 |
| | | Relays | 12.7; 27.5 | 20 | 7.3 | 0.07 |
| 4 | 75; 2,000 plain; 30,000 | As it was | 19.2; 30.5 | 30 | 9.0 | 0.01 |
| | | Direct | 23.7; 46.6 | 40 | 9.3 | 0.02 |
| | | Every 2.5 ms, not 5 | 34.0; 76.3 | 66 | 18.1 | 0.06 |
| | | Relays gather replies for 0.2 ms, not 1 | 20.5; 41.7 | 33 | 9.7 | 0.08 |
| | | For 3 ms, and a batch every 3.5 | 20.1; 39.9 | 38 | 11.7 | 0.02 |
| 5 | The same, with groups on twelve fixed sets of six | Relays | 19.6; 46.8 | 31 | 9.6 | 0.08 |
| | | Direct | 29.6; 91.1 | 55 | 10.9 | 0.09 |
| | | Every 3.5 ms | 22.1; 51.2 | 40 | 13.4 | 0.11 |
| 6 | 75; 2,000 plain; 100,000 | As it was | 22.8; 42.8 | 37 | 10.3 | 0.26 |
| | | Two relays a lane | 22.7; 49.7 | 37 | 10.6 | 0.13 |
| | | Two, every 3.5 ms | 21.1; 38.1 | 35 | 10.3 | 0.09 |
| | | Three | 21.5; 35.1 | 34 | 9.6 | 0.04 |
| | | Three, every 3.5 ms | 24.2; 97.8 | 40 | 11.3 | 0.36 |
| | | Another relay for each batch | 46.3; 224 | 194 | 13.3 | 0.41 |
| | | The same, every 3.5 ms | 26.9; 136 | 44 | 12.0 | 0.45 |
| 7 | 75; 2,000 plain; 45,000 | Short scheduler slices; pinned threads | Seconds | | | |
| 8 | 75; 2,000 plain; 30,000 | As it was | 23.3; 92.7 | 35 | 11.7 | 0.34 |
| | | Two relays a lane | 27.8; 146 | 56 | 11.9 | 0.47 |
| | | Two, every 3.5 ms | 23.2; 293 | 34 | 11.4 | 0.23 |
| | | Two, with two cores for the log's threads | 24.1; 151 | 39 | 10.8 | 0.27 |
| | | Two, with a core left free | 26.2; 125 | 43 | 11.7 | 0.37 |
| | | Three | 25.1; 303 | 37 | 11.2 | 0.39 |
| | | Three, every 3.5 ms | 24.7; 193 | 39 | 11.5 | 0.32 |
| 12 | 75; 250 pipelining; 30,000 | As it was | 30.6; 83.5 | 57 | 13.3 | 1.84 |
| | | **Two batches in flight** | 32.6; 64.0 | 57 | 13.7 | 1.85 |
| | | Three relays, every 3.5 ms | 27.1; 62.5 | 51 | 12.3 | 1.49 |
| | | Direct | 58.9; 123 | 106 | 22.0 | 1.92 |
| 13 | 75; 250 pipelining; none | **Two in flight**; a zone is cut off for 14 s | 21.4; 57.6 | 36 | 10.8 | 0.70 |
| 15 | 75; 2,500 plain; none | As it was | 24.2; 999 | 164 | 11.2 | 0.28 |
| | | **Two in flight** | 25.0; 901 | 118 | 10.7 | 0.28 |
| 11 | 300 nodes, four to a core; 500 pipelining; none | As it was | 59.6; 99.3 | 88 | 49.7 | 0.49 |
| | | Two in flight | 34.0; 69.6 | 54 | 19.9 | 0.51 |
| | | **Two in flight, three relays** | 31.2; 89.1 | 56 | 19.5 | 0.42 |
| 9 | 975 nodes, thirteen to a core; the same | As it was | 146; 236 | 218 | 137 | 0.00 |
| | | Every 12 ms | 109; 151 | 148 | 97 | 0.00 |
| | | Every 25 ms | 75.8; 165 | 107 | 57 | 0.01 |
| | | Every 25 ms, three relays | 66.0; 242 | 94 | 46 | 0.00 |
| 10 | The same | As it was | 169; 401 | 265 | 143 | 0.41 |
| | | Three in flight | 94.7; 223 | 132 | 70 | 0.36 |
| | | Three in flight, three relays | 78.3; 113 | 111 | 55 | 0.20 |
| | | Two in flight | 80.9; 163 | 133 | 53 | 0.27 |
| | | **Two in flight, three relays** | 71.7; 313 | 104 | 45 | 0.33 |

Run 7 says nothing: by a mistake one variant put all threads on one core, and the others inherited its backlog. In
run 15 the load fell behind, to about 51,000 a second, while the writer's stages stayed as usual. The paying machines
had a core of their four withheld, which we suspect and have not shown to be the cause. In run 13 each second's p99 was
31 to 69 ms while the zone was out, up to 97 as it returned (with 1.6 to 1.9 cores stolen), and 25 to 30 at the end.

## Why these two
**The pace.** Sending batches faster made them slower, from 9 ms to 18 at 75 machines, while a storage node's own queue
and fsync stayed under 1 ms. We read that as a queue at the relays, which have one core each. No fixed pace suits both
75 machines and 975 nodes, but half of a batch's recent wait does: it came to about 6 ms and 26. Its price is that a
relayed fleet which is merely far away has its commits wait a further quarter of that distance, on average. Fleets that
are sent to directly are not affected.

**Three relays** lowered the typical p99 in all three comparisons at 975 nodes, made no difference at 300, and none
that could be told from noise at 75, where a lane keeps its one relay.

**The switch to relays stays at 24 nodes.** At 18 they add 1 to 2 ms to the median, and at 75 they save 4.5 ms or more.
We measured nothing in between. **Fixed sets of six** did not shorten the quorum, and would narrow repair.

## What is left
- Look-ups met their 10 ms in no run. At 30,000 a second their p99 was 11 to 37 ms. At 100,000 it was 72 ms at best,
  and the one-core replicas fell seconds behind. Lag's p99 was 22 ms at best. 300,000 a second were not tried.
- With one-core replicas under look-ups the writer sent 93 to 183 MB/s, in place of 85. A replica that is late is fed
  directly, even if it is only short of processor. The feed [now tells](sharing-the-feed.md) a late delivery from a slow reader.
- With 2,500 plain clients, a connection is silent for longer than TCP delays an acknowledgment. The writer then
  received 109,000 packets a second, against 71,000 with 1,600 clients.
- Failover at 975 nodes and the rebuilding of a zone were not measured again. One frame for each lane was
  [built later](relay-designs.md).
