# W1205: a restore that is run again records the volume on the reports of disks that are gone

Found by a model testing the operator's tools.

## How it showed
**Promise:** P208, P209. **Needs:** a rare mixture: the command is away as the nodes finish, and four folders are then emptied.
**Shows:** it says "Start the storage and database nodes now". They fetch nothing, and it goes on saying that recovery "resumes by itself" (3 of 3, one with six folders). **Control:** the nodes start before the command.

## Cause
`advance` (`volume/src/origin.rs`) believes `Finished` reports of any age, and `Process::restore` (`storage/src/startup/restore.rs`) fetches nothing once the volume's key exists, though it has never opened.

## Fix
None yet.

## Test
`checks/known-bugs/W1205-a-restore-trusts-the-reports-of-emptied-disks.py`, which is expected to fail.
