# W6105: the way back skips sequences after the source has crashed

Found by a model testing import, streams and dumps.

## How it showed
The source was stopped with `--mode=immediate` after the move, and followed Ledgerline again. Ledgerline used the ids up to 101. After the printed statement, the source gave the next charge the id 34. The crash must come before the source's next checkpoint. By reading, a promoted standby of the source does the same at any time.

## Cause
`set_sequences` in `import/sequences.sql` skips a sequence whose value is not that of `left_at`, as set by an operator. PostgreSQL logs a sequence 32 values ahead, so recovery changes the value too. A `setval` to its own value when `left_at` is taken would log it exactly.

## Fix
`--finish` sets each sequence to its own value, which PostgreSQL logs exactly.

## Test
`the_way_back_moves_sequences_after_a_crash_a_restart_and_in_a_newer_table`, in `crates/ledgerline/tests/cluster/replication/import_drift.rs`.
