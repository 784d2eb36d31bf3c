# V15: a fleet that ran once with its disks not mounted never opened again

## How it showed
All storage nodes restarted on empty folders under a live writer. When the cluster was started on its real disks again,
every commit had six copies, but recovery waited for 394 groups that held nothing.

## Cause
A newcomer is seated once it has reached its group's last slice. In a group without one, that needs no copying, so all
six seats went to the empty folders.

## Fix
No seat of an empty group changes hands while some group that has pages has fewer than four voters that answer. At first the rule
applied only if none answered. But nodes are restarted one after another, and the first seats then moved before the last node had fallen silent.

## Cost
After the loss of a zone and a node, empty groups get their fourth copy only once the groups with pages have theirs.

## Test
`a_fleet_that_ran_once_on_empty_folders_opens_again_on_its_disks` and the test after it, in `crates/sim/tests/scenarios/disks.rs`.

## What remains
A related case is still open, and is among the [known issues](../../README.md#known-issues) as V15. It is shown by
`a_fleet_that_was_slowly_restarted_on_empty_folders_opens_again_on_its_disks`, which is expected to fail.
