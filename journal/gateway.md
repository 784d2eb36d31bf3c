# A gateway beside the application

## The problem
On separate machines, a program with no database in it had a p99 of 44 to 359 ms for 60,000 requests a second from 2,000 plain connections, and 14 to 17 ms
for the same requests on eight links. The writer's machine runs out of packets, so nothing inside the writer could have met 20 ms. A proxy that keeps one
connection for each client saves no packet, and a pooler saves none either, since each of its connections still has one request under way.

The second problem was that every connection ends in a switchover. A process that already stands between the driver and the node can hide that.

## The choices
None of the rejected options was built. They were rejected on the reasons given.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What is carried? | Each session's bytes, on a channel with its own window | Pooling: sessions lose their state, and the gateway must parse SQL. HTTP/2 or QUIC libraries: we need to decide when a write happens, and a node's tasks are not tokio's |
| How does the gateway know that a session is idle? | The node notes how many bytes it has answered | Counting Sync against ReadyForQuery: a Sync during `COPY` and a Query after an error get none, so the count drifts for good |
| Where do notes travel? | Among the replies, through the outbox | In frames of their own: they could overtake a held reply, and show state that a crash takes back. In the outbox R2 and their order come for nothing, and so did the order behind grouped calls, which were written at the same time |
| Who stops requests in a switchover? | The node, between transactions. It sends back what it has not run | The gateway: it cannot see a request's end without parsing, and a pipelining client is never idle. Keeping a copy to send again: then "never twice" rests on a judgment, and not on there being no copy |
| When does an idle session move? | With its next request, or later, four at a time for each thread | All at once: 50,000 idle sessions would stand before those with work |
| How does a node check a gateway? | The node is TLS's client on the link | A client's certificate from the same authority: every node port, of older releases too, and etcd would take it for a member's |
| What signs a ticket? | A key derived from the volume's secret, the role and the bearer | The verifier alone: whoever knows one password could forge a ticket with other roles in it. A list of revoked tickets: it would have to be replicated |
| How does a reader never go back? | Nothing is carried | A position in each note: R10 already makes a replica catch up after each request's arrival |
| How do requests gather? | A busy thread sleeps up to 0.5 ms before it looks at its sockets again | A timer for each link: tokio's have steps of 1 ms, and the thread would still wake for each request. The sleep delays replies too, by 0.25 ms on average |

## Figures
All are from `scripts/benchmark_gateway.py`, on 32 cores that other work kept at **a load average of 50 to 230**. Counts mean something there. Times and rates mean little.
This kernel has no `netem`, so the cable had no delay of its own; the first table has `bench --delay-us 2000`.

| 20,000 payments a second, 2,000 clients, before calls were grouped | Packets to the writer, a payment | From it | The proxy's CPU, µs |
|---|---|---|---|
| Direct | 1.12 | 0.63 | |
| HAProxy 2.6 | 2.13 | 1.16 | 60 |
| A gateway with four links | 0.33 | 0.31 | 44 |

Those are single runs, from before the script checked that the load began on time. The gateway's packets do not grow with the rate: a link sends at most one write in 0.5 ms, and its acknowledgments.
In runs that fell behind, at 13,000 to 43,000 a second, it had 0.09 to 0.11 packets in and 0.05 to 0.06 out, and used 17 to 27 µs.

**The gateway's CPU misses its target of a few µs.** Two thirds of it is the kernel's: a read and a write on the client's socket for each request, and wake-ups. No function of ours had 1% of the samples.
The writer used 36 to 47 µs for a grouped payment in those runs, against a target of 20, and 32 to 40 with direct clients. The functions of links and notes had about 2% of its samples.
In two later runs, at a load average over 160, the gateway's clients made only 7,000 and 13,000 payments a second, and the writer used 192 and 73 µs for each, as if calls were not grouped. Direct clients made 18,000 beside the second.
A link is served by one loop, so a starved thread costs more here. Whether that is all has to be settled on a quiet machine.

| Fault | Clients; payments a second | Connections that ended | Waits |
|---|---|---|---|
| Switchover, through two gateways | 4,000; 10,000 | 0 | The p99 of that second was 151 ms |
| Switchover, direct | 4,000; 10,000 | 528, within 4 s | |
| `kill -9`, through five gateways | 50,000; 3,000 | 38 | **The p99 of each later second was 98 to 960 ms,** and 12 ms before |
| `kill -9`, through two gateways | 20,000; 4,000 | 283; then 214 | **It fell 3 s behind,** before and after the change below |

50,000 idle sessions took 1.5 GB at the writer, with its cache, and 77 MB at each gateway of 10,000.

**What stands in the way of a normal p99 within 2 s.** Each connection's first request after a crash pays for taking its session up, which cost 110 to 220 µs of the new writer, and several round trips.
With 50,000 connections that are used in turn, that is every request for many seconds. It first ran in the lane for logins, whose threads have a low priority. It now runs on the link's own loop,
but the crowded machine could not show a gain. The next steps would be to check a ticket with one look at the catalog and not a login's three, and to take sessions up on the successor before a switchover.

## What went wrong
- **A session that had been released could wait ten seconds for its end.** If its outbox gave up on a held reply, the note of release was dropped with that, and each side waited for the other. I had seen that case and taken it for harmless,
  since the client has its error by then. But libpq waits for the connection's end. The outside record of requests found it.
- **The first benchmark sampled its counters by the clock,** while `bench` starts late if its logins take long. One run showed a writer at 41 µs that was not yet under load. The script now refuses such a run.
- **The generated test failed twice by its own faults.** It did not allow the node's refusal of a pipelined burst under overload, and it blamed a tie for a move that came before it.

## Tests
The generated test has 16 writing sessions with a model each, four readers, and twelve faults. A run commits 16,000 to 30,000 writes, has about 1,000 of unknown outcome, and sees 60 to 90 moves.
Two planted bugs were each found in their first run: a gateway that says "rolled back" in place of 08007, and the ten seconds' wait above.

A unit test checks that a ticket expires. Renewal has no test. It was tried once, on a cluster whose processes were shown a later time: idle sessions moved after 80 minutes, and were refused after a jump of two more hours.
The link has generated tests of its two state machines, with bad input, but no target in `fuzz/`.

## On a quiet machine
These are runs of 8beeb251 on 32 cores, with a round trip of 2 ms added by the clients, at 60,000 payments a second. The host withheld up to three cores.

| Way | Clients | p50; p99, ms | Packets to the writer; from it, a payment | Writer's µs | The proxy's µs | Runs |
|---|---|---|---|---|---|---|
| Direct | 4,000 | 8.5; 21.1 | 1.90; 1.03 | 90 | | 1 |
| Two gateways | 4,000 | 7.7; 11.7 | 0.23; 0.18 | 62 | 35 | 1 |
| Four PgBouncers, 1.18 | 1,000 | 54 to 76; 183 to 377 | 1.02; 1.02 | 86 | 63 | 3 |

PgBouncer ran in session mode, since that release cannot share prepared statements, and each of its single threads was nearly full. So its waits are its own queue, and eight would do better. It saves no packet.
The other runs were refused, because `bench` logged its clients in one at a time and began late. That also explains a payer that once began 20 s late on separate machines.

With 50,000 connections through five gateways, the writer was killed in each of three runs. 1,330 to 2,015 connections had a request under way, and ended. The p99 of the next three seconds was 0.9, 1.4 to 1.5 and 1.5 to 2.2 s, and that of the fourth 13 to 17 ms.

Reading the path of a session that is taken up found two walks over every session under one lock: by each login of a role or database with a `CONNECTION LIMIT`, and by the watchdog every 10 ms while a loop is overrun. Both are gone.
