# W260, W262: a writer with three copies and no metadata store could not hand over

## How it showed
It was found by reading, and then shown in the simulator. A zone and a node were lost, and the writer alone could not reach the metadata
store. Spare nodes were up, and the replicas reached them and the store. Commits waited for as long as the writer's link was cut. Nothing
was lost.

## Cause
A fourth copy has to be recorded in the store, so only another node could have repaired the volume. The writer saw that, and offered its
epoch. But since [K2](K2-hand-over-without-the-metadata-store.md) a successor claims only if four copies answer it, so that a writer which
works is not exchanged for one that cannot. Here only three were left for anybody.

## Fix
A successor that knows the writer to be stuck claims if three copies answer (`volume/src/following.rs`). It knows that by the same signs as
for a failover: the writer has said so for two seconds, to it or to the storage nodes. No promise rests on who claims, or when.

## Cost
An operator's `switchover` now also goes ahead during a stall on three copies. As with any change of writer, the commits that were waiting
then have an unknown outcome. A successor that would need `vouch`, or has no disk for the fourth copy, [does not claim](W263-a-takeover-for-repair-needed-an-operator.md).

## Test
`a_writer_with_three_copies_that_cannot_reach_the_metadata_store_hands_over`, in `crates/sim/tests/scenarios/handover.rs`.

## A writer that hears no replica
**W262.** If the writer hears no replica either, it can make no offer. The three copies still hear it, so no replica takes over. Seeds whose lasting cuts
were widened to the store's links showed this three times. `a_writer_with_three_copies_that_hears_neither_the_store_nor_a_replica_is_replaced`, in the
same file, shows it.

Such a writer could stop telling the storage nodes that it hears them. But it cannot tell its own link from a store that is down for everyone, and would
then be deposed the moment that the store returned, perhaps by a successor that needs `vouch`. So that was not built.

Instead its notice of the stall now says that it lacks the store. A replica that the store has not failed for two seconds, and that is short of
copies too, claims as for any repair: after its usual evidence, and only if it would need no operator.
