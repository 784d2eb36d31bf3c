# J6: on nearly full disks, a table that is dropped under a snapshot does not give its room back

Found by a model testing storage nodes.

## How it showed
**Promise:** docs/runbook.md, DiskFull: "Its room comes back about a minute after the last older snapshot ends … That takes a sixty-fourth of the volume on nearly full disks". **Needs:** plain use, on nearly full disks.
**Shows:** Inserts get `53100`. A table of 25 MB, a fifth of the volume, is dropped while a replica holds a snapshot for 42 s. Expected: each copy falls from 134 to 104 MB. Got: 80 s after the snapshot has ended, the idle nodes hold 129 MB (one of twelve 123), and an insert of 8 or 10 MB is still refused. 2 of 2. **Control:** the snapshot ends before the `DROP`; all fall to 104 MB within 40 s, and the insert succeeds.

## Cause
new with pinned versions (df5707cf). The merge under the pin turns the layers' `freed_pages` into `pinned` bytes. `frees_enough` (`crates/storage/src/background/plan.rs`) lowers its threshold from 1/4 to 1/64 as the disk fills, but pinned bytes go by `is_worth_folding`. That wants 1/4 unless the spare room is exactly zero, so it stops as soon as any is spare.

## Fix
Versions that readers have let go count by the same sliding share as freed pages.

## Cost
A disk with less spare than half of what it holds rewrites segments sooner after long snapshots.

## Test
`a_tree_that_is_dropped_under_a_snapshot_gives_its_room_back_once_that_ends` in `crates/sim/tests/scenarios/room.rs`.
