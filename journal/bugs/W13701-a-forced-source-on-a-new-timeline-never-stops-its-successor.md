# W13701: a forced source on a new timeline never stops its successor

## How it showed
A model testing the record of handovers brought the old region back from older disks, so that it began a second timeline, and forced it to write. The region that had taken over went on too.

## Cause
Each timeline had its own chain of handovers. The source added to the new one, and its successor watched the old.

## Fix
A cluster has one chain: the records of all its timelines, in order. A new record goes in the last timeline. That costs one more listing at each look.

## Test
`a_source_that_begins_a_new_timeline_stops_for_its_successor_and_can_stop_it_in_turn`, in `crates/sim/tests/regions/handovers.rs`. Only the finder's script was seen to fail without the fix.
