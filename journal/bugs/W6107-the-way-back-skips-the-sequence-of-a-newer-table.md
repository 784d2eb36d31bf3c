# W6107: the way back skips the sequence of a newer table

Found by a model testing import, streams and dumps.

## How it showed
After `--finish --way-back`, both sides were given a table with a `bigserial`, and Ledgerline used the ids 1 to 100. After the printed statement, the source gave its next row the id 1.

## Cause
`set_sequences` in `import/sequences.sql` joins with `left_at`, which has only the sequences from the time of the move.

## Fix
`set_sequences` takes every sequence that a column draws from, whether or not it is older than the move.

## Test
`the_way_back_moves_sequences_after_a_crash_a_restart_and_in_a_newer_table`, in `crates/ledgerline/tests/cluster/replication/import_drift.rs`.
