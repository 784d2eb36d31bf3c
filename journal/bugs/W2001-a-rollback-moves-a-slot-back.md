# W2001: a rollback takes back a suspended portal's move

Found by a model that tested the mends of commits' outcomes.

## How it showed
asyncpg's `fetchval` of `pg_logical_slot_get_changes` in a block succeeds, and after `ROLLBACK` the changes come again. It came with A2's fix, whose bug lost them.

## Cause
`execute` in `session/requests.rs` stores no move for a portal that is suspended.

## Fix
[A move belongs to the query that gives out its changes](../slot-moves.md). A suspended portal reads one row ahead, and has ended if there is none. One that its client closes or replaces has ended too.

## Test
`a_portal_that_is_suspended_at_its_last_row_has_moved_its_slot` and `a_portal_whose_client_wants_no_more_rows_has_moved_its_slot`.
