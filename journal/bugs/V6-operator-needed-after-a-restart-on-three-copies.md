# V6: a restart on three copies needed an operator

## How it showed
A zone and a node lost their disks, so commits stopped. Five seconds later everything was stopped and started again, with the lost nodes on empty folders.
Three sound copies of every group answered, each at its mark, and recovery waited for `vouch`.

## Cause
A disk that restarted unseen may have lost what it acknowledged after its last recorded mark, so a fourth reply was needed, and none could come. Nothing
recorded that there had been no such acknowledgment.

## Fix
[Local marks](../old-disks.md) are [not enough](W150-one-old-disk-that-fits-its-local-mark.md) to clear three disks. So the writer *seals* its marks once it has been stalled on three copies
for 3 s: it records that nothing after its recorded durable point has been acknowledged. From the moment that it proposes that, until a write without the seal has landed,
no batch becomes durable. A recovery keeps the seal until it records its cut. Under a seal, repliers that have the recorded durable point (R17) have every commit, whatever
was done to their disks.

A seal can itself come from an old copy of the metadata, and believing it would then bring V9 back. So it clears a group only if every voter that has not replied is condemned, or
its node has started on another disk: that is, when waiting could not bring another copy. What remains is old sealed metadata, with an old disk, and with all three other copies of a
commit destroyed or swapped out. That commit is then lost without an operator being asked. The store and the three disks say just what they would after a power cut during
the stall, so to refuse it is to undo this fix.

There is no seal at a clean stop. A writer that is stopped on three copies has sealed already. One that is stopped in good health would only spare a `vouch` when two disks of a group
die before the next start, and a stopped cluster is just when copies of the metadata and of the disks are made, so most old metadata would be sealed.

If the disks are lost in the same moment as the power, nothing can be sealed, and recovery still waits. Its replies are just those that it would get if one of the three had been put back.

## Cost
A sealed stall needs the metadata store in order to end, even if the nodes return with their disks, and ends one write later than it did. A seal is begun only just after the
store has answered, so a stall that begins while the store is down ends without it. The volume's value gains a field.

## Test
In `sim/tests/scenarios/doubt.rs`: `a_power_cut_needs_no_operator_when_three_lost_disks_had_stopped_commits_before_it`, `nothing_is_acknowledged_while_the_store_holds_a_seal`,
`a_stall_that_begins_while_the_store_is_down_ends_without_it` and `a_seal_in_an_old_copy_of_the_metadata_does_not_clear_old_disks`.
`a_seal_in_an_old_copy_of_the_metadata_does_not_clear_an_old_disk_when_the_rest_are_lost` shows the loss that remains, and is expected to fail.
