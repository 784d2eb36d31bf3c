# W6111: a replica's dump has old rows and a restarted sequence

Found by a model testing import, streams and dumps.

## How it showed
`pg_dump` of a replica was paused after it had locked its tables, and the writer ran `TRUNCATE … RESTART IDENTITY`. The dump ended with no error. Restored, the table had the ids 1 to 100, and its next row got 1. The window ends when `pg_dump` has read the sequences, before any rows. With `--snapshot`, it begins at the export, on the writer too.

## Cause
`position` in `sql/src/sequence.rs` reads the newest counter, though a restart has replaced the snapshot's, while the table is read as of the snapshot. A replica's locks do not hold the writer back.

## Fix
None yet. Dump the writer, or set the sequences past their columns after a restore.

## Test
`checks/known-bugs/W6111-a-replicas-dump-has-old-rows-and-a-restarted-sequence.py`, which is expected to fail.
