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
its node has started on another disk: that is, when waiting could not bring another copy. That was not enough. Old sealed metadata and one old disk
lost a commit, with no operator asked, if its three other copies were destroyed. So a seal now also clears only disks that have reached their local marks.
A disk that is put back on a running machine is below its mark, and one on a rebooted machine has none.

There is no seal at a clean stop. A writer that is stopped on three copies has sealed already. One that is stopped in good health would only spare a `vouch` when two disks of a group
die before the next start, and a stopped cluster is just when copies of the metadata and of the disks are made, so most old metadata would be sealed.

If the disks are lost in the same moment as the power, nothing can be sealed, and recovery still waits. Its replies are just those that it would get if one of the three had been put back.

## The seal's loss: what was weighed
Take two histories. In both, b1, c1 and c2 go away, and the writer seals.

| | Then | Recovery finds |
|---|---|---|
| A | Those three disks are destroyed, and everything stops. | The sealed metadata; a1, a2 and b2 as of the stall; three empty folders |
| B | a2 and b2 stop, the three return, and a commit goes to them and a1. The three are destroyed, and a1 and the metadata are put back. | The same bytes |

Only a machine's memory can differ, so if every machine has rebooted, a rule either waits in A or loses the commit in B. It now waits, as it does after any power cut
that leaves a group without two nodes. Both runs, in `sim/tests/scenarios/doubt.rs`:

| | The seal clears any disk | It clears disks at their local marks |
|---|---|---|
| A, processes killed | Opens | Opens |
| A, power cut | Opens | **Waits for `vouch`** |
| B, power cut | **Loses the commit** | Waits |

Two other cures were not built. Lifting the seal on the three sealed disks before anything is acknowledged would stop B's commit, and so all commits, for as long
as two of those disks are away, though four copies answer. Believing a seal only if the store has not restarted unseen would make A wait even when processes are only restarted, which is this bug.

B still loses the commit if a1's local mark is as old as its disk: the machine is put back with its memory, or a clone stood in for it. That is
[W150](W150-one-old-disk-that-fits-its-local-mark.md), and every machine that answers then holds what it would in A with processes killed.

## Cost
A reboot of one of the three machines during the stall, with the writer lost too, needs `vouch`, and so does any such restart where there are no local marks.
A sealed stall needs the metadata store in order to end, even if the nodes return with their disks, and ends one write later than it did. A seal is begun only just after the
store has answered, so a stall that begins while the store is down ends without it. The volume's value gains a field.

## Test
In `sim/tests/scenarios/doubt.rs`: `a_restart_needs_no_operator_when_three_lost_disks_had_stopped_commits_before_it`, `nothing_is_acknowledged_while_the_store_holds_a_seal`,
`a_stall_that_begins_while_the_store_is_down_ends_without_it`, `a_seal_in_an_old_copy_of_the_metadata_does_not_clear_old_disks` and
`a_seal_in_an_old_copy_of_the_metadata_does_not_clear_an_old_disk_when_the_rest_are_lost`.
Two are expected to fail: `a_power_cut_needs_no_operator_when_three_lost_disks_had_stopped_commits_before_it` shows the wait, and
`a_seal_in_an_old_copy_of_the_metadata_does_not_clear_a_disk_that_a_clone_has_stood_in_for` the loss that remains.
