# W7204: a replica's dump restarts a sequence that no table owns

Found by a model testing the mends of outdated indexes and shown sequences.

## How it showed
One transaction truncated a table and restarted the sequence that its default draws on. A replica's earlier snapshot, begun and locked as `pg_dump` does, read the ids 1 to 100 and a sequence at 1.

## Cause
`position_beside_rows` in `sql/src/sequence.rs` looks only at the table that owns the sequence. It is what the fix of W6111 left.

## Fix
None yet. Dump from the writer, or use `OWNED BY`.

## Test
`checks/known-bugs/W7204-a-replicas-dump-restarts-a-sequence-that-no-table-owns.py`, which is expected to fail.
