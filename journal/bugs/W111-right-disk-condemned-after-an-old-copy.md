# W111: the right disk was condemned after its node had waited on an old copy

## How it showed
Old copies of four disks and of the metadata were restored by mistake. Recovery waited, as it should, and the nodes were restarted once more.
The right folders were then put back, as the runbook says. Each failed its check, although the copies had written nothing, and the volume
stayed closed. A disk that fails its check is erased as soon as three other copies of its groups answer.

## Cause
[V4's rule](V4-old-disk-with-more-frames.md) let a disk pass only if its last frame was by the mark's author, or by the latest boot that the mark knew or a later one.
Every start on the copy raised that boot, until it was above the one that had written the right disk's last frame.

The same happened if a copy was newer than the restored marks, or wrote a frame while recovery waited. And a condemned disk asked only
whether three other voters answered, which old copies do. A verdict names the disk's id, so one on a copy fell on the right folder too.

## Fix
What counts is now the first boot that was *counted on* for the marked frame.
- A later boot that finds that same frame at the journal's end leaves the rule as it was.
- Until recovery has found a cut, it counts on no disk. A copy's frames raise the mark's position, but not the boot from which a disk's
  last frame must be. That is raised when the cut is found, or when the disk first answers afterwards, so V4's rule covers all that is recorded.
- Until then no new boot is admitted either, so a copy writes no frame of its own.
- A condemned disk that can be read is given up only when, in each group in which it votes, another sound voter has the last slice that it knows
  to be durable. If the volume goes on without that slice, the disk reports lost commits and is kept until an operator answers (R13).

## What remains
Once recovery has counted on a copy, the right disk is condemned, as V4 requires. It is then kept as above, and `rebuild-metadata` can use it.
A disk that was never told that its last commit is durable, or is too damaged to load, needed a further fix
([W220](W220-condemned-disk-that-cannot-speak-for-its-commits.md)).

## Cost
A mark gains a number, and a node's description its complete points. A restarted node gets its assignment when the cut is found, and not
during fencing, so it begins to fill its holes one exchange and one fsync later. A condemned disk's journal is read once more.

## Test
In `crates/sim/tests/scenarios/disks.rs`: `the_right_disks_are_taken_back_after_recovery_has_waited_on_old_copies`,
`the_right_disks_are_taken_back_after_copies_that_were_newer_than_the_metadata` and `a_condemned_disk_is_kept_while_no_other_copy_has_its_commits`.
There too, `a_disk_is_kept_for_its_commits_after_recovery_has_counted_on_an_old_copy_of_it`, and
`a_condemned_disk_is_given_up_when_recovery_needs_its_successor`, which shows that the wait does not hold up a recovery on three copies.
In `crates/protocol/tests/rules/recovering.rs`: `a_copy_that_had_nothing_beyond_the_mark_does_not_condemn_the_disk_that_went_on_from_it` and
`a_copy_condemns_the_disk_that_went_on_from_it_only_once_recovery_has_counted_on_it`.
