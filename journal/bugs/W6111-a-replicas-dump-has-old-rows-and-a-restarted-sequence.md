# W6111: a replica's dump has old rows and a restarted sequence

Found by a model testing import, streams and dumps.

## How it showed
`pg_dump` of a replica was paused after it had locked its tables, and the writer ran `TRUNCATE … RESTART IDENTITY`. The dump ended with no error. Restored, the table had the ids 1 to 100, and its next row got 1. The window ends when `pg_dump` has read the sequences, before any rows. With `--snapshot`, it begins at the export, on the writer too.

## Cause
`position` in `sql/src/sequence.rs` reads the newest counter, though a restart has replaced the snapshot's, while the table is read as of the snapshot. A replica's locks do not hold the writer back.

## Fix
If a sequence's table was emptied since the snapshot, reading the sequence gives the further of its position now and the one logged in the snapshot. So the dump succeeds, and is past its rows.
The first fix failed with `40001` instead. That also failed reports on `pg_sequences` (W6502), and missed `setval` (W6503).

## Test
`a_replicas_snapshot_does_not_pair_old_rows_with_a_restarted_sequence`, in `crates/server/tests/server/dumps.rs`.
