# W32: a writer that cannot reach the only spare disk was not replaced

## How it showed
In a simulator seed, zone a was away and node b2 had begun a new disk, so every group had three copies until repair made a fourth on b2.
The link from b2 to the writer was cut. A replica reached b2 and all three copies, and could have repaired the groups. Commits
waited for as long as the link was cut. Nothing was lost.

## Cause
A replica took over from a stalled writer if three voters no longer heard it, or if the replica reached four voters and the writer
fewer. Here neither reached four voters. What the replica had over the writer was a node with no vote, which the rule did not count.

## Fix
While the holder is stuck, a replica asks every node of the layout whether it hears the holder, and not only the voters. It takes over if a
group has fewer than four voters that do, and a node which could take one of its empty seats answers the replica and does not hear the holder
(`protocol/src/recovery/failover.rs`).

It does not if any such group has a newcomer in the recorded layout, unless that one is known not to hear the holder either. So a repair that is
under way is never interrupted, however long it takes, and two nodes that each reach a spare of their own do not oust each other. A holder that has
a spare records a newcomer after two seconds, and the replica waits for more than four. No message has changed, and no promise rests on the rule.
Nor does a replica take over if it [would then need an operator](W263-a-takeover-for-repair-needed-an-operator.md).

## Cost
During a stall, replicas also question the nodes that have no vote. A node that answers replicas and is heard by no holder, for whatever reason,
can now cost failovers while commits are stalled anyway. These become rarer, as any recovery that is cut short is given twice as long.

## Test
`a_writer_that_cannot_reach_the_only_spare_disk_is_replaced_by_a_replica_that_can` and
`a_writer_that_is_making_a_fourth_copy_is_not_replaced_for_a_spare_that_it_cannot_reach`, in `crates/sim/tests/scenarios/failover.rs`. Random
seeds no longer wait for every group's fourth copy before their lasting cuts.
