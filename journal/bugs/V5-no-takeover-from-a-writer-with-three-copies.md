# V5: nobody took over from a writer that was left with three copies

## How it showed
One storage node of six was down, and the writer lost its links to one zone. The replicas reached five copies and the
metadata store. Yet no node took a write or answered a read for as long as the links were cut.

## Cause
A writer without four copies cannot confirm its epoch, so it answers no probe. To a replica it was therefore *silent*,
and never *stuck*. Against a silent holder a replica wants three copies that do not hear it, and there were two. The
dead node counted for nothing. The simulator missed this, since its lasting faults cut a node off from everyone.

## Fix
A holder that has had no lease, or whose oldest batch has waited, for over a second says so to the storage nodes that it
reaches (`Ask::Stalled`). So does one that is slow to recover. They pass that on to any replica that inquires. The
replica then treats the holder as stuck, and the rule for that case applies: it claims if it has for a second reached four
copies of a group of which fewer than four hear the holder.

Two simpler cures were rejected. If the writer told replicas directly, a replica in the zone that it has lost would not
hear. If replicas applied the rule to any holder that had long been silent, one that cannot see the writer's fourth copy
would depose a healthy writer, and two such nodes would depose each other for ever.

A relative remained. Two nodes that could not see each other, and each reached a different three copies, took turns to claim every
1.3 s. A third that reached everything heard each holder say that it was recovering, and never for long enough to call it stuck. Now a
node whose own recovery was cut short, and that reaches only three copies of some group, waits out that time before it claims again.

If the two could see each other, each found the other stuck at the same moment as the third did. The third won only by chance, and as a
`last_resort` replica, which gives the others half a second, never. Now a node that reaches only three copies of some group waits 1.5 s
longer before it claims against a holder that is stuck.

## Cost
There is one new message, and one new field, both of which older builds can ignore. This failover takes about four seconds. If a node
that gives way is in fact the only one left, it claims 5 s later, or up to 33 s after a run of recoveries that failed. One that has
three copies and spare nodes replaces a stuck holder 1.5 s later.

## Test
`a_writer_that_is_left_with_three_copies_is_replaced_by_a_replica_that_reaches_five`, in
`crates/sim/tests/scenarios/failover.rs`. The two tests after it guard against needless failovers. Two random seeds in five now
cut single links for as long as it takes, and demand commits (`demand_commits_despite_cuts`).
`two_nodes_that_each_reach_three_copies_do_not_keep_out_one_that_reaches_six` shows the relative, and the test after it the
case of a last resort.
