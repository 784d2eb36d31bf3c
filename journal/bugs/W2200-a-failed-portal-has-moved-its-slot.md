# W2200: a portal that fails has moved its slot

Found by a model that tested the mends of commits' outcomes under faults.

## How it showed
A call of `pg_logical_slot_get_changes` that is read through asyncpg's cursor fails, and its changes are gone. 0.2.0 and PostgreSQL lose them too.

## Cause
Pending moves belong to the session and not to their portal, so any statement between two fetches stores them.

## Fix
[A move belongs to the query that gives out its changes](../slot-moves.md). No other statement stores it.

## Test
`only_its_own_outcome_decides_whether_a_portal_has_consumed_its_changes`.
