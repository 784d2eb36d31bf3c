# N132: A slot is lost at as little as 64 MB

Found by a model reading the project's records.

## How it showed
A slot is lost at as little as 64 MB when storage is short of room, and the way back is such a slot. (`docs/replication.md`)

## Cause
As above. It has not been traced further.

## Fix
None yet.

## Test
`checks/known-bugs/N132-a-slot-is-lost-while-disks-have-room.py`, which is expected to fail.
