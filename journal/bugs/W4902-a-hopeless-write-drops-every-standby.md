# W4902: a hopeless write drops every standby

Found by a model testing the fixes for storage nodes and full disks.

## How it showed
On disks that were a tenth full, an `INSERT` larger than a disk had all 36 standbys dropped, and was then refused. They stayed away for 30 s, and were copied anew. It came with the fix for J2.

## Cause
`Leader::handle_wanted_room` takes any size, even one that would not fit without any standby.

## Fix
None yet.

## Test
`checks/known-bugs/W4902-a-hopeless-write-drops-every-standby.py`, which is expected to fail.
