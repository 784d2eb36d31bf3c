# W11307: a hold did not keep the moment of a snapshot that had passed the retention

Found in 0.3.0 by a model that tested clones and backups.

## How it showed
A read-only node served an old snapshot, which was then dropped. Its objects were deleted, and the node answered `XX001`.

## Cause
A hold could only keep the horizon back, and this batch was already behind it.

## Fix
The collector keeps layers for holds as it does for snapshots. A restore's hold now has the snapshot's record in it, so a node that restarts after the drop can open the batch again. A restore of a clone holds its ancestors' batches too.
The parent's nodes must have this release for that.

## Test
`a_hold_keeps_a_dropped_snapshots_batch_for_its_reader_and_for_one_that_is_run_again` in `crates/archive/tests/archive/named.rs`.
It fails with the fix taken out.
