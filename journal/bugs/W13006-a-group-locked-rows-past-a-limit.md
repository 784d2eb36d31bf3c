# W13006: a group locked rows that no call came to

Found by a model that tested the core, after another had noted it as a lead. It is in 0.3.0.

## How it showed
Pipelined calls of `… WHERE id IN (1, 2) LIMIT 1 FOR UPDATE` always got row 1. Another session's `NOWAIT` on row 2 failed now and then.

## Cause
The machine computes all of an operator's rows, so it locked both before the limit cut one off. `INTO`, `EXISTS` and a SQL function's result cut a query short in the same way.

A second cause was a rehearsal. It guesses at branches, and the rows that it expected to be locked before a draw were then really locked.

## Fix
A call leaves if it has locked rows beyond those that are read. A rehearsal now only says that such locks are likely. A real run then finds out which, at the cost of one more pass for groups that cannot use a forecast.

## Test
`a_call_leaves_rather_than_lock_rows_past_its_limit` and `a_row_that_only_a_rehearsal_comes_to_is_never_locked`, in `crates/sql/src/group/tests/locks.rs`. [The decision](../groups-equal-by-construction.md#bugs-that-were-put-back) says what it caught when the bug was put back.
