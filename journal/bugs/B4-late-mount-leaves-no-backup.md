# B4: after a late mount nothing could be restored, while `status` was healthy

A model testing backups found it.

## How it showed
Nodes started 7 s before the mount. No later commit could be restored, and `down` did not warn.

## Cause
The first rounds went to the bare mount point, and later ones went on from those. `down` took the lack of a survey for
the lack of a gap.

## Fix
Nothing is written to a folder that lacks the recorded timeline, so storage keeps the log and `status` names the cause.
A node that misses its term has the leader resume again. `down` waits for a survey from the present term.
[The design](../archive-terms.md) has the costs, and what was dropped.

## Test
`mounts_that_come_and_go_among_restarts_cost_the_archive_nothing`, which is seeded, and
`a_folder_that_goes_under_running_nodes_shows_as_lag_and_is_named`, in `crates/sim/tests/scenarios/archive_mounts.rs`.
