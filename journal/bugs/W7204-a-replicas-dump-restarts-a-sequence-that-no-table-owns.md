# W7204: a replica's dump restarts a sequence that no table owns

Found by a model testing the mends of outdated indexes and shown sequences.

## How it showed
One transaction truncated a table and restarted the sequence that its default draws on. A replica's earlier snapshot, begun and locked as `pg_dump` does, read the ids 1 to 100 and a sequence at 1.

## Cause
`position_beside_rows` in `sql/src/sequence.rs` looks only at the table that owns the sequence. It is what the fix of W6111 left.

## Fix
Ownership no longer counts. A read-only snapshot sees the further of its own position and the present one, whenever the sequence may have been set since. [The decision](../rows-views-and-revocations.md) has the options.

## Test
`crates/server/tests/server/shown_sequences.rs`.
