# L16: `CREATE TABLE AS` was run twice, and a slot's changes vanished

Found by a model testing streams.

## How it showed
The statement read `pg_logical_slot_get_changes` while another session added a label to an enum that it used. It stored none of 100 changes, and none was left.

## Cause
DDL that is overtaken is undone and run again. The first run had moved the slot for good.

## Fix
A slot's move is now [stored only after the statement](A2-switchover-skipped-a-slots-changes.md), and is undone with an attempt or an exception block.
What cannot be undone forbids another attempt, of enclosing DDL too: taking or freeing a session's advisory lock, and any commit beside the
transaction, such as dropping a slot. Such a statement gets `40001` if it is overtaken. Sequences may still be drawn from twice, which leaves only a gap.

## Test
In `crates/server/tests/server/slot_moves.rs`: `a_statement_that_is_run_again_unseen_reads_the_same_changes` and
`a_statement_is_not_run_again_unseen_after_what_no_rollback_undoes`.
