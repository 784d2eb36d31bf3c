# W6106: the way back skips a sequence that `TRUNCATE` restarted

Found by a model testing import, streams and dumps.

## How it showed
After `--finish --way-back`, a table was emptied with `RESTART IDENTITY` on Ledgerline and given the ids 1 to 100. After the printed statement, the source gave its next row the id 1.

## Cause
PostgreSQL's subscriber restarts the sequence too. `set_sequences` in `import/sequences.sql` skips a sequence whose value is not that of `left_at`, as set by an operator. W6105 meets the same test.

## Fix
A sequence that shows no value no longer passes for one that an operator has set. If one did restart it, it is moved only past new rows that it would meet.

## Test
`the_way_back_moves_sequences_after_a_crash_a_restart_and_in_a_newer_table`, in `crates/ledgerline/tests/cluster/replication/import_drift.rs`.
