# W244: a writer that reached two of the last three copies was not replaced

## How it showed
In a scripted simulation a zone and a node were lost, and the link between the writer and one of the three other storage nodes was cut. Replicas reached all three,
and there was a spare node. Commits waited for as long as the link was cut. Nothing was lost.

## Cause
Since the fix of [V2](V2-old-metadata-opens-the-volume.md), a newcomer is seated only once three voters know of it, so this writer could no longer finish the repair. No replica
took over, as none reached four copies, and a repair that is under way is not interrupted ([W32](W32-writer-cut-off-from-the-spare.md)).

## Fix
A replica takes over from a stuck holder if fewer than three of the voters that answer it hear the holder, and it could repair the group without an operator
(`protocol/src/recovery/failover.rs`). The holder may have a third copy that the replica does not reach. So a node whose own recovery was cut short does not use this rule until an epoch has opened.

## Cost
If the holder and its replicas each reach a different third copy, a repair can be interrupted once for each database node.

## Test
`a_writer_that_reaches_two_of_the_last_three_copies_is_replaced_by_a_replica_that_reaches_all` and the test after it, in `crates/sim/tests/scenarios/failover.rs`.
