# W4902: a hopeless write drops every standby

Found by a model testing the fixes for storage nodes and full disks.

## How it showed
On disks that were a tenth full, an `INSERT` larger than a disk had all 36 standbys dropped, and was then refused. They stayed away for 30 s, and were copied anew. It came with the fix for J2.

## Cause
`Leader::handle_wanted_room` takes any size, even one that would not fit without any standby.

## Fix
The leader estimates the room that there would be without standbys. A write that needs more is refused at once, and costs none. A load that logs as it goes still takes their room on its way.

## Test
`standbys_give_their_room_up_to_one_write_that_is_larger_than_their_margin` in `crates/sim/tests/scenarios/room.rs`.
