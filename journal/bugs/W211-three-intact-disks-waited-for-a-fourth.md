# W211: three intact disks waited for a fourth that could never come

## How it showed
In the outside scenario `old-metadata-three`. Every process was killed, and three disks of a group were put back to old copies. All six
nodes then answered, but the volume stayed closed. `status` offered `vouch` only if no disk had been put back, which was untrue.

## Cause
The old disks' local marks gave them away, so they had no vote. Since [W150](W150-one-old-disk-that-fits-its-local-mark.md), disks that have
only their local marks to speak for them need a fourth vote, and none was left.

## Fix
None. Asking for no fourth vote once all six have replied mended the scenario, and was undone. Under old metadata the three that seem
intact can be nodes that have been replaced, and the volume then opened without later commits (W231). A wait is the lesser harm. The
advice of `status` now holds for this case: `vouch` for the three intact disks.

## Cost
None.

## Test
`three_intact_disks_open_the_volume_when_the_other_three_are_known_to_be_old`, in `crates/sim/tests/scenarios/doubt.rs`, is expected to fail.
So is the outside scenario `old-metadata-three`.
