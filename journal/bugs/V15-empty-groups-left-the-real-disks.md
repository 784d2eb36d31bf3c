# V15: a fleet that ran once with its disks not mounted never opened again

## How it showed
All storage nodes restarted on empty folders under a live writer. When the cluster was started on its real disks again,
every commit had six copies, but recovery waited for 394 groups that held nothing.

## Cause
A newcomer is seated once it has reached its group's last slice. In a group without one, that needs no copying, so all
six seats went to the empty folders.

## Fix
No seat of an empty group changes hands while some group that has pages has no voter that answers. If those copies never
return, the volume is lost whatever becomes of its empty groups.

## Test
`a_fleet_that_ran_once_on_empty_folders_opens_again_on_its_disks`, in `crates/sim/tests/scenarios/disks.rs`.
