# W190, W191, W192: a watch over the store that had seen nothing

## How it showed
In each case three storage nodes were cut off and replaced, and commits followed. The metadata store was then put back to a copy from before,
while only those three answered. [V2](V2-old-metadata-opens-the-volume.md) and [W140](W140-a-deposed-writer-went-on-with-old-metadata.md) should have made recovery wait.

- **W190.** The store first came up empty, as one does that has lost its disk, and a database node looked at it. When the old copy appeared
  within ten seconds, that node opened the volume without the later commits.
- **W191.** A node had claimed in doubt, and was paused with the reports of all six nodes on their way to it. It woke to the old copy, recorded
  its cut, and got a lease.

## Cause
A node's watch began again whenever the store showed no unseen restart, and an empty store shows none (W190, which came with the fix of W140). A claimant in doubt
had no watch at all until its first lease, so it had none that could lapse (W191).

## Fix
An empty store begins no watch. A claimant in doubt keeps a watch that vouches for nothing, but lapses like any other (`volume/src/provenance.rs`).

## Cost
A claimant in doubt that cannot look at the store for ten seconds leaves its epoch, and claims again.

## Test
`old_metadata_is_refused_by_a_node_that_has_just_seen_the_store_empty` and `old_metadata_is_refused_by_a_claimant_that_was_cut_off_before_it_opened`,
in `crates/sim/tests/scenarios/rollback.rs`.

## What remains
**W192.** Only its own clock tells a node that its watch has lapsed. A writer whose machine is suspended, clock and all, throughout the replacement and the restore sees
what a writer sees that loses three nodes during an election in the store. It goes on with the old copy. A rule without a clock would have to refuse both, so that
every loss of a zone with etcd's leader and of one more node would need `vouch`. The wall clock could often tell, if it is set right on waking; that was not tried.
`old_metadata_is_refused_by_a_writer_whose_clock_stood_still_while_it_was_deposed` shows it, and is expected to fail. Restart the database nodes before the store is restored.
