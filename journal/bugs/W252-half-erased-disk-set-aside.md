# W252: a disk that was half erased was set aside for good

## How it showed
In the simulator the power was cut while a node removed the files of a disk whose manifest was damaged. What was left stayed for good, as a disk that
[may hold what the volume lacks](W220-condemned-disk-that-cannot-speak-for-its-commits.md).

## Cause
The next process judges what is left afresh. The journal could go before the layers, and it had been the only proof that they might go. The last small files proved nothing either.

## Fix
The layers go first, then the journal, and then the rest, and the folder is synced after each of the three. A disk with neither layers nor journal has no log, and is erased.

## Cost
Erasing a disk takes three syncs of the folder.

## Test
`a_power_cut_at_any_step_of_erasing_a_damaged_disk_leaves_nothing_behind` in `crates/sim/tests/scenarios/disks.rs`.
