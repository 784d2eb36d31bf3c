# W6502: a `TRUNCATE` elsewhere fails a report on sequences

Found by a model testing the fixes of W2850 and W6111.

## How it showed
On the writer, a read-only `REPEATABLE READ` transaction got `40001` from `pg_sequences`, when it asked for one table's sequence. Another table, which it never read, had been truncated with `RESTART IDENTITY`.

## Cause
`sequences` in `sql/src/pg_catalog/summaries.rs` calls `position` for every sequence, and since W6111 `confirm_not_restarted` in `sql/src/sequence.rs` fails for any of them.

## Fix
Nothing fails any more: see [W6111](W6111-a-replicas-dump-has-old-rows-and-a-restarted-sequence.md). `pg_sequences` shows the newest positions, as before.

## Test
`a_replicas_snapshot_does_not_pair_old_rows_with_a_restarted_sequence`, in `crates/server/tests/server/dumps.rs`.
