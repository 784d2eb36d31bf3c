# N133: An outage of the object store leaves a permanent gap

Found by a model reading the project's records.

## How it showed
An outage of the object store leaves a permanent gap after about 27 minutes at peak, or sooner if disks are short. (`docs/runbook.md`)

## Cause
The log that storage held for the archive had the snapshots' limit, `snapshot_log_mb`, however empty the disks were.

## Fix
Beyond that limit the log is held until half of the room that the disks had at the last manifest has gone. Holding it until writes are refused was dropped:
an outage of the store would then stop commits, and folding needs room too.

An outage that outlasts that room still leaves a gap, which `status` shows. Only refusing commits could prevent it, and no commit waits for the archive (R21).
No rule can close it: an outage may last for ever and the disks are finite, so either the log or the commits must be given up. A larger share only moves that moment, and takes room that folding needs.

## Cost
A long outage can take half of the free room. A new writer counts afresh, so it can take half of what is left.

## Test
`an_outage_leaves_no_gap_while_the_disks_have_room` in `crates/sim/tests/scenarios/archive_room.rs`. The bug's script could pass when storage had yet to fold.
This looks at what storage is allowed to fold, in simulated time. `an_outage_that_outlasts_the_room_leaves_no_gap` is beside it, and is expected to fail.

## The verdict
What remains is now [a stated limit](../stated-limits.md).
