# W2204: `ROLLBACK TO` forgets a surviving portal's move

Found by a model that tested the mends of commits' outcomes under faults.

## How it showed
The call ends and commits, and its changes come again. It came with A2's fix.

## Cause
That of W2200.

## Fix
None yet.

## Test
`checks/known-bugs/W2204-rollback-to-a-savepoint-forgets-a-portals-move.py`, which is expected to fail.
