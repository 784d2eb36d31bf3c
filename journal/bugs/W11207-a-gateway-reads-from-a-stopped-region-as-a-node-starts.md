# W11207: a gateway reads from a stopped region as a node starts

## How it showed
A model testing standby regions left readers waiting at a stopped region's gateway, and restarted a replica there. At each start they were let in for a moment, and saw a balance that the new region had changed.

## Cause
The node told gateways that it was unfit through a flag that a task set ten times a second. The node could become readable before the first look.

## Fix
The flag is set in the same step in which the node learns its duty, which is before its engine is told that it is fresh.

A shorter window is left, and was not seen: a region that returns from a disaster is readable between its recovery and the batch that logs its stop.

## Test
`a_gateway_sends_no_reader_to_a_region_that_has_stopped`, in `crates/ledgerline/tests/cluster/regions.rs`, now restarts the replica six times while a reader waits.
That test passed once on 0.3.0 too, as it depends on a race. The finder's script is what failed there.
