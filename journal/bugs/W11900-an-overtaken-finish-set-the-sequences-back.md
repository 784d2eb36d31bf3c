# An overtaken `--finish` set the sequences back

Found by a model testing imports and change streams.

## How it showed
A call stalled in the pause, and a second one moved the database. When the first woke, it set every sequence to the source's position, and five invoice numbers were given twice.

## Cause
A call learnt that it was overtaken only from the source, in its last step. All its writes to Ledgerline came before that: sequences, materialized views, transaction ids and the way back.

## Fix
Asking the source before each write would leave the same gap, only shorter. So the check is in the write's own transaction, on Ledgerline: each call writes a number into the subscription's comment before it reads what earlier calls left, and every later change tests that number under one lock (`import/turn.rs`).
An overtaken call also no longer says that the source takes writes again.

The cost is that any new call ends a `--finish` that is still running, also outside its pause. Its steps on the source are guarded only by the record there, as before.

## Test
`a_finish_that_wakes_after_another_has_moved_the_database_changes_nothing`. It fails with the program of 0.3.0.
