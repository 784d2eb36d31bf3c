# W6111: a replica's dump has old rows and a restarted sequence

Found by a model testing import, streams and dumps.

## How it showed
`pg_dump` of a replica was paused after it had locked its tables, and the writer ran `TRUNCATE … RESTART IDENTITY`. The dump ended with no error. Restored, the table had the ids 1 to 100, and its next row got 1. The window ends when `pg_dump` has read the sequences, before any rows. With `--snapshot`, it begins at the export, on the writer too.

## Cause
`position` in `sql/src/sequence.rs` reads the newest counter, though a restart has replaced the snapshot's, while the table is read as of the snapshot. A replica's locks do not hold the writer back.

## Fix
Above `READ COMMITTED`, reading a sequence fails with `40001` if it was restarted since the snapshot and its table was emptied too, so the dump fails.
The earlier position cannot be shown, as its counter is gone.

## Test
`a_replicas_snapshot_does_not_pair_old_rows_with_a_restarted_sequence`, in `crates/server/tests/server/dumps.rs`.
