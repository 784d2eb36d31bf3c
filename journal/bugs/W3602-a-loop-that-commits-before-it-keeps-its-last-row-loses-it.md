# W3602: a loop that commits before it keeps its last row loses it

Found by a model testing the last mends of SQL.

## How it showed
A routine stores and commits a full batch, and then starts the next with the row in hand. Storing the last of three changes failed after the loop, and the slot was empty.
0.2.0 has it too. It is what remains of W3302, though docs/replication.md does say that a loop succeeds when it has given its last row.

## Cause
`finish_loop` in `sql/src/routine/iterations.rs` takes any commit in the last row's turn to have covered that row.

## Fix
None yet, and none was tried. The move would have to wait for the next commit in every case.

## Test
`checks/known-bugs/W3602-a-loop-that-commits-before-it-keeps-its-last-row-loses-it.py`, which is expected to fail.
