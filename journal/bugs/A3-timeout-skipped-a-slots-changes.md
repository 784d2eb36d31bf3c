# A3: a timeout failed a call that had consumed a slot's changes

Found by a model that checked a record of clients' requests.

## How it showed
While commits were stalled, `pg_logical_slot_get_changes` got a plain `57014`. The next call gave none of the 100 changes.

## Cause
The function ordered the move, and then waited for it in a way that a timeout could end.

## Fix
As in [A2](A2-switchover-skipped-a-slots-changes.md), the move is a commit of the request. It is the reply that waits, and a timeout there gives `08007`.
Making a slot, dropping one and skipping ids waited likewise, and take the same path.

## Test
`a_change_to_a_slot_that_is_cut_short_in_its_wait_for_storage_has_an_unknown_outcome`, in `crates/server/tests/server/slot_moves.rs`.
