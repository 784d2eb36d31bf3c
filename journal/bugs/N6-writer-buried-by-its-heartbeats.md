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
A healthy cluster's round trip is shorter than the holder's tick of 10 ms, so nothing changes there. A holder whose
round trip is over 300 ms tells storage nodes so seldom that it hears them that a replica may take over. Such a holder
could hardly keep its lease in any case.

## Test
`a_writer_that_is_too_slow_for_its_own_heartbeats_still_commits`, in `crates/sim/tests/scenarios/overload.rs`, gives the
writer one core and a price for each message, with relays and without.
The three seeds above now pass, as did 24 more with 1,000 nodes and the slowest scheduling.
