# W190, W191, W192: a watch over the store that had seen nothing

## How it showed
In each case three storage nodes were cut off and replaced, and commits followed. The metadata store was then put back to a copy from before,
while only those three answered. [V2](V2-old-metadata-opens-the-volume.md) and [W140](W140-a-deposed-writer-went-on-with-old-metadata.md) should have made recovery wait.

- **W190.** The store first came up empty, as one does that has lost its disk, and a database node looked at it. When the old copy appeared
  within ten seconds, that node opened the volume without the later commits.
- **W191.** A node had claimed in doubt, and was paused with the reports of all six nodes on their way to it. It woke to the old copy, recorded
  its cut, and got a lease.
- **W192.** The writer's machine was suspended, clock and all, throughout. It woke to the old copy, made a fourth copy on a new node, and went on.

## Cause
A node's watch began again whenever the store showed no unseen restart, and an empty store shows none (W190, which came with the fix of W140). A claimant in doubt
had no watch at all until its first lease, so it had none that could lapse (W191). And only its own clock told a node that its watch had lapsed (W192).

## Fix
An empty store begins no watch. A claimant in doubt keeps a watch that vouches for nothing, but lapses like any other (`volume/src/provenance.rs`).

Each second a database node now reads its machine's wall clock, and those of the first group's storage nodes. If one has gained two seconds on the node's own time since the
last reading, the watch lapses. No clock need be right, and one that has run is enough. A holder reads them afresh before it confirms the store or records new seats, so
it cannot act first and notice later. A lease counts from when it was asked for, so replies that waited out the suspension renew nothing.

## Cost
A claimant in doubt that cannot look at the store for ten seconds leaves its epoch, and claims again.

Each database node asks six storage nodes one more small question a second, and a change of seats takes one more round trip. A wall clock that is set forward by two seconds
ends the watch too, until the next lease or look. That costs a `vouch` only if the store restarts just then and a group has three copies.

## Test
`old_metadata_is_refused_by_a_node_that_has_just_seen_the_store_empty` and `old_metadata_is_refused_by_a_claimant_that_was_cut_off_before_it_opened`,
and `old_metadata_is_refused_by_a_writer_whose_clock_stood_still_while_it_was_deposed`, in `crates/sim/tests/scenarios/rollback.rs`.

## What remains
W192 remains if the three replaced nodes' wall clocks stood still with the writer's, and none has been set right by the time of the restore. All four then see
what they see when three nodes are lost during an election in the store. Dropping the watch would refuse both, so that
every loss of a zone with etcd's leader and of one more node would need `vouch`. That is the very fault that the volume is built to survive unaided.
`old_metadata_is_refused_by_a_writer_though_no_clock_shows_that_it_was_suspended` shows it, and is expected to fail. Restart the database nodes before the store is restored.
