# W6702: new groups on nearly full disks have payments refused

Found by a model testing the mends of growth, room and sequences.

## How it showed
One of each zone's three nodes was nearly full, and repair had moved enough seats for writes to go on. While a load then made the volume grow, 34 of 398 payments got `53100`, although six disks were almost empty.
Before W6002's fix writes stayed refused altogether.

## Cause
`next_layout` (`protocol/src/leader/upkeep.rs`) has `placement::add_stripes` prefer nodes without regard to their room, and those that have given up seats have the fewest.
`Leader::room` is the least of all groups, empty ones too. So each new stripe stops all inserts until repair has moved its seats.

## Fix
None yet. Try again, or drain the nearly full nodes.

## Test
`checks/known-bugs/W6702-new-groups-on-nearly-full-disks-refuse-payments.py`, which is expected to fail.
