# W111: the right disk was condemned after its node had waited on an old copy

## How it showed
Old copies of four disks and of the metadata were restored by mistake. Recovery waited, as it should, and the nodes were restarted once more.
The right folders were then put back, as the runbook says. Each failed its check, although the copies had written nothing, and the volume
stayed closed. A disk that fails its check is erased as soon as three other copies of its groups answer.

## Cause
[V4's rule](V4-old-disk-with-more-frames.md) let a disk pass only if its last frame was by the mark's author, or by the latest boot that the mark knew or a later one.
Every start on the copy raised that boot, until it was above the one that had written the right disk's last frame.

## Fix
What counts is now the boot that first acknowledged the marked frame. A later boot that finds that same frame at the journal's end
has been counted for nothing new, and leaves the rule as it was.

## What remains
A copy that writes a frame, or that shows frames beyond its mark under a later boot than the right disk's, still has the right disk condemned.
A mark cannot tell that disk from one that branched off before those frames, which is V4. That would take each disk's whole list of boots, or marks
that stay as they are until recovery counts on them. Neither has been tried. Rebuilt metadata has no marks, so the runbook says to keep a copy of the right folders and rebuild from it.

## Cost
A mark gains a number, which is stored only while its frame is one that a later boot found.

## Test
`the_right_disks_are_taken_back_after_recovery_has_waited_on_old_copies` in `crates/sim/tests/scenarios/disks.rs`, and
`a_copy_that_had_nothing_beyond_the_mark_does_not_condemn_the_disk_that_went_on_from_it` in `crates/protocol/tests/rules/recovering.rs`.
`the_right_disks_are_taken_back_after_copies_that_were_newer_than_the_metadata` shows what remains, and is expected to fail.
