# W2201: a procedure's first commit consumes its whole batch

Found by a model that tested the mends of commits' outcomes under faults.

## How it showed
It commits each row, and fails. After a retry, 8 of 10 changes are missing. 0.2.0 and PostgreSQL lose them too.

## Cause
The move is stored with the first commit, though the statement has not succeeded yet.

## Fix
[A move belongs to the query that gives out its changes](../slot-moves.md). A routine's commit leaves the move of an open loop pending.

**Cost:** after a failure in the loop, the rows that it had committed come again with the rest.

## Test
`a_routines_commit_moves_the_slot_only_for_the_queries_that_it_has_finished_with`.
