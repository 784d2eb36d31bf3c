# W2200: a portal that fails has moved its slot

Found by a model that tested the mends of commits' outcomes under faults.

## How it showed
A call of `pg_logical_slot_get_changes` that is read through asyncpg's cursor fails, and its changes are gone. 0.2.0 and PostgreSQL lose them too.

## Cause
Pending moves belong to the session and not to their portal, so any statement between two fetches stores them.

## Fix
None yet.

## Test
`checks/known-bugs/W2200-a-failed-portal-has-moved-its-slot.py`, which is expected to fail.
