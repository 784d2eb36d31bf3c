# W213: eight layers that could not be fetched stopped the repair of every later group

## How it showed
After heavy damage to the layer files of several nodes, three of them replaced bad layers in the order of their groups, ever
more slowly, and then stopped with more than 200 groups left each. They stopped at the eighth group of which no peer had a sound copy.
Most of the waiting groups had a sound copy on one node, and stayed on that one copy.

## Cause
A node runs eight copies at once. `Holes::repair` walked the repairs from the lowest group, and one that found no free place
waited as long as one that had just been started. So the same eight hopeless repairs took every place each time.

## Fix
A repair now keeps the time since which it has been ready, and only starting it moves that time. Whenever any repair is due, the free
places go to those that have been ready longest. A repair that fails thus goes to the back of the queue.
Repairs still look for places only on their timers, and not whenever a copy ends, so that places are left for segments that are behind.
The number of places became `Limits::copies`, still eight, so that a test with four groups can fill them.

## Cost
Segments now become whole later: after 50 s, 49 of 639 damaged ones were, against 366 of 656 before. All were after about 100 s, as before.
[W277](W277-one-hopeless-layer-held-up-its-segment.md) has since let a repair that succeeds keep its turn.
The pending repairs are sorted each time they are looked over. No format or message changes.

## Test
`layers_that_no_peer_can_give_do_not_hold_up_the_repair_of_other_groups` in `crates/storage/tests/node/bad_blocks.rs`.
