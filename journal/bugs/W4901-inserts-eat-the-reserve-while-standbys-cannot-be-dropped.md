# W4901: inserts eat the reserve while standbys cannot be dropped

Found by a model testing the fixes for storage nodes and full disks.

## How it showed
Disks with standbys filled while the metadata store was paused. Small inserts used up the reserve, and a `DELETE` of one row got 53100. It came with the fix for J2.

## Cause
`Transaction::check_room` passes while standbys are in the way. A small commit counts as upkeep, so it never waits for their room, and takes the reserve.

## Fix
`check_room` refuses a growth whenever there is no room for one, as it did before.

## Test
`a_small_insert_leaves_the_reserve_alone_while_standbys_cannot_be_dropped` in `crates/server/tests/server/short_of_room.rs`.
