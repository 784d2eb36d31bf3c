# W164: log that a replica had skipped was counted by nobody

## How it showed
A replica with an open snapshot was paused while 22 MB were logged, and the other database nodes were then restarted. After three such turns
the snapshot held back 66 MB under a `snapshot_log_mb` of 32, and was never ended.

## Cause
Every count of the log lived in a process. The replica counted only the batches that it followed, and a new writer began at zero.

## Fix
The count is now also in the volume. With every 256 kB of log, the writer puts its epoch's total in a cell of page 8, which was spare. It need
not read the page for that. A node that has a snapshot from before its last skip reads the page twice a second, as of that snapshot and as of the
durable point, and ends the snapshot once the difference is over its limit (`volume/src/skipped.rs`). It also ends one that storage calls too old, since that
would keep the floor from rising further. The page decides nothing else, so a wrong figure can only end a snapshot too soon or too late.

## Cost
One record of about twenty bytes for every 256 kB of log, and four page reads a second while such a snapshot is open. Each change of epoch counts as
256 kB, and a snapshot that spans a skip and 256 epochs is ended. Older volumes have an empty page there, which reads as no log.
`status` and the lower limit on full disks still go by the writer's own count, which can be too small after a restart.

## Test
`a_snapshot_is_ended_by_log_that_no_running_node_has_seen`, in `crates/sim/tests/scenarios/snapshots.rs`, and the test in `crates/log/src/tally.rs`.

## Since then
Storage now [measures what snapshots hold](../pinned-versions.md), so the tally is gone. The scenario is `a_snapshot_is_ended_by_changes_that_no_running_node_has_seen`.
