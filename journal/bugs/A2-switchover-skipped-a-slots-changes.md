# A2: a switchover failed a call that had consumed a slot's changes

Found by a model that checked a record of clients' requests.

## How it showed
In 8 of 136 switchovers, `pg_logical_slot_get_changes` got `40001`, and the next call went on after changes that were never sent.

## Cause
The function moved the slot in a transaction beside the client's, which nothing recorded as a commit. Its rows were dropped like any read's.

## Fix
[One place now knows whether a request has committed](../request-outcomes.md). Moving, making and dropping a slot count, and so does `ledgerline_skip_xact_ids`.

The kin needed no fault: any error later in the statement, such as a duplicate key in the table that took the rows, lost the changes too.
So the functions now only note the move (`replication/moves.rs`). It is stored when the statement has succeeded, or outside a block, when the
transaction has committed. Waiting for a block's `COMMIT` too was weighed and dropped, since in PostgreSQL a `ROLLBACK` does not bring changes back.

## Test
In `crates/server/tests/server/slot_moves.rs`: `changes_that_are_consumed_but_not_sent_before_a_failover_have_an_unknown_outcome`,
`a_statement_that_fails_after_reading_a_slot_leaves_the_changes_in_it` and `a_portal_that_fails_before_its_last_row_leaves_the_changes_in_the_slot`.
