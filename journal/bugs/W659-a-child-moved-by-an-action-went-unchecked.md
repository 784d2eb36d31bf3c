# W659: a child that an action had moved went unchecked

## How it showed
`WITH gone AS (DELETE FROM books WHERE id = 1) UPDATE pages SET id = 11 WHERE id = 1` succeeded, and a cascade deleted the page's lines. PostgreSQL 15 fails with `23503`.

## Cause
The fix of W655 queues the checks of a statement's own writes. The action that moved the lines to page 11 is a statement too, and found their parent at once, just before the other action deleted it.

## Fix
The keys whose checks must be queued are kept in the statement's queue, so they also bind its actions.

## Cost
The actions of a statement with several writes queue more checks. That was not measured.

## Test
`crates/server/tests/scripts/removed_parents.sql` has PostgreSQL 15's output, which the old code does not give.
