# W13703: a source with an emptied bucket is never told of its successor

## How it showed
A model testing the record of handovers lost the source together with its bucket's objects, and forced the standby. The source returned, began a new timeline, and both wrote for good. Release 0.3.0 had stopped it.

## Cause
The fix for [K202](K202-two-standbys-both-take-commits.md) repeated the claim only after it had read the chain of the timeline that the standby had followed. That one was gone.

## Fix
The same as for [W13701](W13701-a-forced-source-on-a-new-timeline-never-stops-its-successor.md): the promoted region finds no record of its own in the cluster's chain, and makes one in the new timeline.

## Test
`a_source_that_begins_a_new_timeline_stops_for_its_successor_and_can_stop_it_in_turn`, in `crates/sim/tests/regions/handovers.rs`. Only the finder's script was seen to fail without the fix.
