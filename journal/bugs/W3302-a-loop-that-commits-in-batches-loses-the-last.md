# W3302: a loop that commits a slot's changes in batches loses the last batch

Found by a model that tested the mends of transactions.

## How it showed
A routine gathered a slot's three changes in a variable, and stored and committed them two at a time. It failed while it stored the third, after the loop. The slot was empty. So it is on 0.2.0.

## Cause
The end of a loop stored the move if the loop had ever outlasted a transaction, even by a `ROLLBACK`, and no write was pending.

## Fix
It does so only if a commit came after the loop's last row. Otherwise the move waits for the next commit, and a failure repeats the changes.

## Test
Two more cases of `a_routines_commit_moves_the_slot_only_for_the_queries_that_it_has_finished_with`.
