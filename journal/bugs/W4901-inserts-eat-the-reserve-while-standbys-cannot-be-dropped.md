# W4901: inserts eat the reserve while standbys cannot be dropped

Found by a model testing the fixes for storage nodes and full disks.

## How it showed
Disks with standbys filled while the metadata store was paused. Small inserts used up the reserve, and a `DELETE` of one row got 53100. It came with the fix for J2.

## Cause
`Transaction::check_room` passes while standbys are in the way. A small commit counts as upkeep, so it never waits for their room, and takes the reserve.

## Fix
None yet.

## Test
`checks/known-bugs/W4901-inserts-eat-the-reserve-while-standbys-cannot-be-dropped.py`, which is expected to fail.
