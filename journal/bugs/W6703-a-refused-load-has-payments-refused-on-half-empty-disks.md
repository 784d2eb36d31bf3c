# W6703: a refused load has payments refused on half empty disks

Found by a model testing the mends of growth, room and sequences.

## How it showed
A volume of two groups filled half of each disk of 120 MB. A load of 50 MB was refused, and tried again every few seconds. Payments then got `53100` in bursts of a second or two, in four runs of four.
None was refused without the load, or before W580's fix. Nor was any with four or eight groups, in one run each.

## Cause
`Planner::for_refused_write` (`storage/src/background/plan.rs`) has a busy node rewrite whole segments one after another for 30 s, although nothing was deleted. Disks then rose from 60 to as much as 112 MB.
By reading: `Room::estimate` keeps room for one merge, and credits only those under way. Replaced files that are not yet removed then leave nothing spare, at times on three nodes at once.

## Fix
The fix of [W580](W580-deleted-rows-wait-on-a-node-that-is-never-idle.md) is undone, so a refusal no longer causes a merge. Stopping after one merge that freed nothing would still have let that one refuse payments.

## Test
`a_refused_load_makes_no_busy_node_rewrite_its_segments`, in `crates/sim/tests/scenarios/room.rs`.
