# W6502: a `TRUNCATE` elsewhere fails a report on sequences

Found by a model testing the fixes of W2850 and W6111.

## How it showed
On the writer, a read-only `REPEATABLE READ` transaction got `40001` from `pg_sequences`, when it asked for one table's sequence. Another table, which it never read, had been truncated with `RESTART IDENTITY`.

## Cause
`sequences` in `sql/src/pg_catalog/summaries.rs` calls `position` for every sequence, and since W6111 `confirm_not_restarted` in `sql/src/sequence.rs` fails for any of them.

## Fix
None yet. Retry, or read the sequence by its name.

## Test
`checks/known-bugs/W6502-a-truncate-elsewhere-fails-a-report-on-sequences.py`, which is expected to fail.
