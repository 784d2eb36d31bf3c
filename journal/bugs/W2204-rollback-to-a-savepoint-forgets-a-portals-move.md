# W2204: `ROLLBACK TO` forgets a surviving portal's move

Found by a model that tested the mends of commits' outcomes under faults.

## How it showed
The call ends and commits, and its changes come again. It came with A2's fix.

## Cause
That of W2200.

## Fix
[A move belongs to the query that gives out its changes](../slot-moves.md). A rollback forgets only the moves of the portals that it closes.

## Test
`only_its_own_outcome_decides_whether_a_portal_has_consumed_its_changes`.
