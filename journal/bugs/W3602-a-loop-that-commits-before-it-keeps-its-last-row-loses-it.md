# W3602: a loop that commits before it keeps its last row loses it

Found by a model testing the last mends of SQL.

## How it showed
A routine stores and commits a full batch, and then starts the next with the row in hand. Storing the last of three changes failed after the loop, and the slot was empty.
0.2.0 has it too. It is what remains of W3302, though docs/replication.md does say that a loop succeeds when it has given its last row.

## Cause
`finish_loop` in `sql/src/routine/iterations.rs` takes any commit in the last row's turn to have covered that row.

## Fix
The end of a loop stores nothing. The move waits for the next commit in every case, so a routine that commits each row and fails after its loop gets them all again, as it does if it fails within it.

## Test
The case of a `COMMIT` in each turn, in `a_routines_commit_moves_the_slot_only_for_the_queries_that_it_has_finished_with`. It had demanded the early move.
