# W32: a writer that cannot reach the only spare disk is not replaced

This is still open.

## How it showed
In a simulator seed, zone a was away and node b2 had begun a new disk, so every group had three copies until repair made a fourth on b2.
The link from b2 to the writer was cut. A replica reached b2 and all three copies, and could have repaired the groups. Commits
waited for as long as the link was cut. Nothing was lost.

## Cause
A replica takes over from a stalled writer if three voters no longer hear it, or if the replica reaches four voters and the writer
fewer. Here neither reaches four voters. What the replica has over the writer is a node with no vote, which the rule does not count.

## Fix
None yet. Stopping the writer, or mending the link, ends the wait. Letting any replica that reaches three copies replace a writer that
has long been stalled would do, but would also interrupt every long repair after the loss of a zone and a node. The writer would have to
say which newcomers it waits for and does not hear, and the replica to ask those too.

## Cost
Random seeds now begin their lasting cuts only once every group has four voters present. They used to assume that from five commits,
which had in this seed been under way already.

## Test
`a_writer_that_cannot_reach_the_only_spare_disk_is_replaced_by_a_replica_that_can`, in `crates/sim/tests/scenarios/failover.rs`, is expected to fail.
