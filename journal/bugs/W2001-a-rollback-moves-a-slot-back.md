# W2001: a rollback takes back a suspended portal's move

Found by a model that tested the mends of commits' outcomes.

## How it showed
asyncpg's `fetchval` of `pg_logical_slot_get_changes` in a block succeeds, and after `ROLLBACK` the changes come again. It came with A2's fix, whose bug lost them.

## Cause
`execute` in `session/requests.rs` stores no move for a portal that is suspended.

## Fix
None yet.

## Test
`checks/known-bugs/W2001-a-rollback-moves-a-slot-back.py`, which is expected to fail.
