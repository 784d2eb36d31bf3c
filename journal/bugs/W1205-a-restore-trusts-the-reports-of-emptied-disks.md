# W1205: a restore that is run again records the volume on the reports of disks that are gone

Found by a model testing the operator's tools.

## How it showed
**Promise:** P208, P209. **Needs:** a rare mixture: the command is away as the nodes finish, and four folders are then emptied.
**Shows:** it says "Start the storage and database nodes now". They fetch nothing, and it goes on saying that recovery "resumes by itself" (3 of 3, one with six folders). **Control:** the nodes start before the command.

## Cause
`advance` (`volume/src/origin.rs`) believed `Finished` reports of any age, and a node fetches nothing once the volume's key exists.

## Fix
Just before it records the volume, the command asks each node to describe itself, and counts a report only if that very disk answers. That also covers a node
which stops while the command runs. Disks that are lost after that moment are lost to the volume, as at any later time.

## Cost
The command must reach the storage nodes. One that stops after it has finished is waited for as a straggler is, for 30 s.

## Test
`a_restore_does_not_count_on_disks_that_were_emptied_after_they_had_finished` in `crates/sim/tests/scenarios/restore.rs`.
