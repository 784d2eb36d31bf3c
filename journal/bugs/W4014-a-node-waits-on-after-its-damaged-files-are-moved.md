# W4014: a node waits on after its damaged files are moved

Found by a model testing dumps and the runbook.

## How it showed
A node whose disk fails its check goes on waiting after its files are moved, as the runbook says to do.
With a zone and another node started on empty folders, commits were still stopped after 45 s. `status` calls the running node down.

## Cause
`wait` in `storage/src/condemn_guard.rs` loops on what it read at the start, and never looks at the folder again.

## Fix
The waiting node looks at its folder once a second, and begins again when the last of the disk's files has gone.

## Test
`a_node_that_waits_with_a_damaged_disk_goes_on_once_its_files_are_moved_away` in `crates/sim/tests/scenarios/disks.rs`.
