# W263: a takeover on three copies turned a passing stall into a wait for an operator

## How it showed
In the simulator, a zone and a node were lost, and the writer's link to the metadata store was cut for thirty seconds. One of the three storage nodes
that were left restarted. The writer handed over, and its successor waited for `vouch` for good. The writer would have repaired the volume when its link
came back. The same happened to a holder that was ousted for not reaching the spare node. Nothing was lost.

## Cause
The fixes of [W260](W260-no-hand-over-on-three-copies.md) and [W32](W32-writer-cut-off-from-the-spare.md) replace a live holder by a node that has the
same three copies. The holder had checked the restarted disk, or already had its cut, but the store said neither. So the successor had to doubt that disk (R9).

## Fix
Before a claim on either ground, the node asks the whole fleet who answers (`volume/src/reach.rs`). It claims only if it has no doubt of the store, every
group has three answering voters whose present boots are recorded as checked or vouched for, and some group that lacks its fourth copy has a disk for it
(`could_repair_unaided` in `protocol/src/recovery/failover.rs`). Otherwise the holder stays, as it did before those fixes. This only withholds claims, and the
rules of recovery are untouched.

## Cost
Such a takeover comes up to a second later. Where it is withheld, commits wait for the holder's link, or for an operator to stop the holder and vouch.
A node that restarts between the claim and its report to the successor is still doubted, as in any failover.

## Test
In `crates/sim/tests/scenarios`: the three tests in `handover.rs` whose names begin with `a_writer_with_three_copies_stays`, and
`a_holder_that_cannot_reach_the_spare_is_not_replaced_by_one_that_would_need_an_operator` in `failover.rs`.
