# N134: A restore can expire under itself

Found by a model reading the project's records.

## How it showed
A restore can expire under itself, and a read-only one then fails with `XX001`, as nothing holds its objects. It does not check that disks are large enough. (`docs/backups.md`)

## Cause
As above. It has not been traced further.

## Fix
None yet.

## Test
`checks/known-bugs/N134-a-restore-expires-under-itself.py`, which is expected to fail.
