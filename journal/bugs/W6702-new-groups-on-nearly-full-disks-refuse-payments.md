# W6702: new groups on nearly full disks have payments refused

Found by a model testing the mends of growth, room and sequences.

## How it showed
One of each zone's three nodes was nearly full, and repair had moved enough seats for writes to go on. While a load then made the volume grow, 34 of 398 payments got `53100`, although six disks were almost empty.
Before W6002's fix writes stayed refused altogether.

## Cause
`next_layout` (`protocol/src/leader/upkeep.rs`) has `placement::add_stripes` prefer nodes without regard to their room, and those that have given up seats have the fewest.
`Leader::room` is the least of all groups, empty ones too. So each new stripe stops all inserts until repair has moved its seats.

## Fix
New groups go to nodes with two journals of usable room, in each zone that has two such nodes. Nor does a node without that room take an empty seat to end a tie.
The tie then stays, which is the lesser harm: it matters only once a zone and that node are lost.

## Test
`new_groups_keep_away_from_nearly_full_nodes`, in `crates/sim/tests/scenarios/room.rs`.
