# N6: a slow writer was buried by its own heartbeats

## How it showed
In the simulator, about one seed in forty with 1,000 storage nodes never served. In seeds 7139999, 7704999 and 7804999
the writer reads only some 1,300 messages a second. It stayed thousands of messages behind, so every confirmation was
older than the lease. This is also why three relays a lane (`57f30f2`) failed and were reverted: they only moved two
more seeds over the edge.

## Cause
Everything that the holder repeats ran on a timer, and each such message draws a reply. Once replies came faster than
they were read, every batch looked late, every relay slow and every segment behind, which drew still more.

## Fix
Heartbeats, resends, fences, assignments and requests to catch up go out at most once in a round trip, as the holder
itself measures that. It is the time until any node first echoes a round, so no slow node can lengthen it, and it counts
for 500 ms at most. A relay is given at least two round trips before it is replaced.

Watching the length of the holder's queue would miss a backlog in the sockets. Pacing by how long batches take fails in
recovery, when there are none.

## Cost
A healthy cluster's round trip is shorter than the holder's tick of 10 ms, so nothing changes there. But a writer
with few commits now keeps its lease without gaps only while the round trip to its nearest storage node is under 250 ms,
where 450 ms used to do. Reads wait through the gaps. In the simulator, with every link slowed and no commits:

| Round trip (ms) | Time with a lease, before (%) | After (%) |
|---|---|---|
| 200 | 100 | 100 |
| 280 | 100 | 77 |
| 350 | 100 | 43 |
| 420 | 100 | 21 |

At 600 ms, where the writer had no lease before either, a replica may now take over. Slow disks, with fsyncs of up to
600 ms on every node, cost about as much as they did before.

## Test
`a_writer_that_is_too_slow_for_its_own_heartbeats_still_commits`, in `crates/sim/tests/scenarios/overload.rs`, gives the
writer one core and a price for each message, with relays and without.
The three seeds above now pass, as did 24 more with 1,000 nodes and the slowest scheduling.

The cure was also checked with three relays a lane (`57f30f2`) applied, which was not kept. Seeds 69999 and 109999, for
which that change was reverted, pass, and so do the three above. With three relays and the pacing turned off, 109999 still
never serves. Seed 69999 has drifted, and now passes either way.
