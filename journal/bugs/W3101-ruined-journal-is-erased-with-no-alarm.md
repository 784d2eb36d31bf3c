# W3101: A disk with a ruined journal was erased with no alarm

Found by a model testing the fixes for old disks.

## How it showed
The volume opened on old copies, without some commits. The right disk returned with its journal zeroed and its manifest whole. Its files were erased, and `status` said healthy.
[W220](W220-condemned-disk-that-cannot-speak-for-its-commits.md) said that `DiskSetAside` pages for such a disk, but no test demanded it. 0.2.0 has it too.

## Cause
`Holdings::read` in `storage/src/holdings.rs` took a whole manifest as proof that all of the disk had been read. The manifest says nothing of the frames after the last flush.

## Fix
If a later epoch has been claimed, a journal that is seen to have lost frames proves nothing, so its disk is set aside and pages. That is one with bytes and no frame, one that ends before the manifest says, or one with a hole.
Its layers still make room for repair. Under the same writer no commit can have been lost, and the files are erased as before.

**Open for a journal that has lost only its end,** back to some frame after the last flush. It reads as an old copy or a torn write does. To page for it is to page for every old disk that has missed a failover.

That rule was built: no condemned disk is erased if a later epoch has been claimed. The expected failure then passed, and so did 172 other scenarios of disks, rollbacks, restarts and seeds. It was dropped all the same.
Any disk that is put back to a copy from before the last failover or restart of the cluster would page that commits may have been lost, and keep `status --wait` failing until an operator deleted its files.
The alarm would then no longer mean a loss, and no commit would be saved, since the frames that held it cannot be read.
A cut could record whether its recovery counted on a restarted disk, so that only such a cut pages. That needs a new stored field, which 0.2.0 would refuse during an upgrade, and was not built.

## Cost
Damage in the part of a journal that is in use, together with a failover, now pages until an operator deletes the files.

## Test
`a_disk_whose_whole_journal_is_damaged_raises_the_alarm_though_its_manifest_is_whole` and `a_journal_with_a_hole_raises_the_alarm_only_after_a_failover` in `crates/sim/tests/scenarios/disks.rs`.
`a_disk_whose_journal_has_lost_only_its_end_raises_the_alarm` is expected to fail.

## Closed
A cut now records `is_unproven` if some group had fewer than three replies from boots that a writer had checked, or that local marks led back to one. A condemned disk that has missed such a cut is set aside, and pages.
The field is written only once every node has this release. A restart of processes that local marks vouch for does not count: that would page for any copy from before an ordinary `down` and `up`.
The cost is a needless page for a disk that is restored to a copy from before a power cut. The expected failure is now a plain test, and
`an_old_copy_raises_the_alarm_only_if_it_has_missed_a_cut_that_counted_rebooted_machines` has both sides of the rule. A journal that is emptied or deleted, on a disk with no layers, still raises nothing, as it is an empty disk.
