# W6700: added nodes stay nearly empty while inserts are refused

Found by a model testing the mends of growth, room and sequences.

## How it showed
Six disks of 120 MB were nearly full with three groups, and each zone gained a node of the same size, as the runbook says. Each new node took one segment and stayed three quarters empty.
Loads went on getting `53100`, and so did some payments. Four groups did the same, and eight recovered. Before W6002's fix three and four recovered too, and they do with larger new disks.

## Cause
`plan_groups` evens out the load only where `SpareRoom::fits_seat` (`protocol/src/fleet/standby/room.rs`) holds. That wants two journals and twice the segment out of `usable_bytes`,
from which the node has already taken the merge of its largest segment. Seats of empty groups then make the counts even.

## Fix
The room for the merge counts only as far as the node does not yet hold a segment of that size. And evening out needs no margin if the node will have more room with the seat than the voter has now.

## Test
`a_node_of_the_same_size_takes_its_share_of_nearly_full_disks`, in `crates/sim/tests/scenarios/room.rs`.
