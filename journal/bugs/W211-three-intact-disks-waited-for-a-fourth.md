# W211: three intact disks waited for a fourth that could never come

## How it showed
In the outside scenario `old-metadata-three`. Every process was killed, and three disks of a group were put back to old copies. All six
nodes then answered, but the volume stayed closed. `status` offered `vouch` only if no disk had been put back, which was untrue.

## Cause
The old disks' local marks gave them away, so they had no vote. Since [W150](W150-one-old-disk-that-fits-its-local-mark.md), disks that have
only their local marks to speak for them need a fourth vote, and none was left.

## Fix
None. Asking for no fourth vote once all six have replied mended the scenario, and was undone. Under old metadata the three that seem
intact can be nodes that have been replaced, and the volume then opened without later commits (W231). A wait is the lesser harm.

Nor is the shortcut safe where the metadata is not in doubt. One of the three may be old and fit its local mark, which is what the fourth vote is for.
And the scenario would gain nothing, since it restores the metadata too.

`status` advises `vouch` for the three intact disks. **That is safe only if the metadata is not a copy from before those three were replaced.** If it is,
they are intact and yet lack the later commits. When the store has restarted unseen, `status` now says so with the advice.

## Cost
None.

## Test
`three_intact_disks_open_the_volume_when_the_other_three_are_known_to_be_old` and the test after it, in `crates/sim/tests/scenarios/doubt.rs`, are expected to fail.
So is the outside scenario `old-metadata-three`. `three_old_disks_and_three_replaced_nodes_that_restarted_do_not_confirm_old_metadata`, in `rollback.rs`, checks the advice.

## Since then
The wait stays. `old-metadata-three` now demands it, and every commit after `vouch`, and passes.
