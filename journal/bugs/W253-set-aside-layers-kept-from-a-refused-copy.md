# W253: layers that were set aside did not make way for a copy that was refused

## How it showed
In the simulator a disk was [set aside](W220-condemned-disk-that-cannot-speak-for-its-commits.md), and its successor had to copy a segment that was larger
than the free room. The copy was refused again and again, and the old layers stayed.

## Cause
They made way once the room to spare had fallen below their size. But a copy asks for all its room before it writes, so a refused one never makes it fall.

## Fix
They also make way when a write or a copy has just been refused. The other copies must have what is in them, as before.

## Cost
None.

## Test
`layers_that_are_set_aside_make_way_for_a_copy_that_is_refused` in `crates/sim/tests/scenarios/disks.rs`.
