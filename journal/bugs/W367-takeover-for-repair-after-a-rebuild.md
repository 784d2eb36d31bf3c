# W367: a takeover for repair overlooked the witnesses of a rebuild

## How it showed
By reading, and then in a test of the rule; it was not seen in a cluster. After `rebuild-metadata`, a holder may have found its cut before a zone and a node
are lost, and need only its link to a spare. If the three disks that were left had been vouched for, a replica could take over, and would then wait for the lost nodes.

## Cause
Until the first cut after a rebuild is recorded, recovery awaits the disks that gave their accounts. [`could_repair_unaided`](W263-a-takeover-for-repair-needed-an-operator.md)
did not ask about those.

## Fix
It now applies the same rule as recovery. That only withholds claims.

## Cost
In that case commits wait for the holder's link.

## Test
`no_successor_takes_over_for_a_repair_if_it_would_await_the_witnesses_of_a_rebuild`, in `crates/protocol/tests/rules/rebuilding.rs`.
