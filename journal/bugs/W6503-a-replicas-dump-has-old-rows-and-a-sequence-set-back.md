# W6503: a replica's dump has old rows and a sequence that was set back

Found by a model testing the fixes of W2850 and W6111.

## How it showed
`TRUNCATE` and `setval` committed on the writer while `pg_dump` read a replica. The dump had the 100 earlier rows and the later sequence, so the restored table's next row got the id 1.

## Cause
`confirm_not_restarted` in `sql/src/sequence.rs` looks at the table only if the sequence has another counter, and `setval` keeps the counter.

## Fix
The rule of [W6111](W6111-a-replicas-dump-has-old-rows-and-a-restarted-sequence.md) now goes by the table alone.

## Test
`a_replicas_snapshot_does_not_pair_old_rows_with_a_restarted_sequence`, in `crates/server/tests/server/dumps.rs`.
