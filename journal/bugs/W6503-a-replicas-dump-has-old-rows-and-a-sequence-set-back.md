# W6503: a replica's dump has old rows and a sequence that was set back

Found by a model testing the fixes of W2850 and W6111.

## How it showed
`TRUNCATE` and `setval` committed on the writer while `pg_dump` read a replica. The dump had the 100 earlier rows and the later sequence, so the restored table's next row got the id 1.

## Cause
`confirm_not_restarted` in `sql/src/sequence.rs` looks at the table only if the sequence has another counter, and `setval` keeps the counter.

## Fix
None yet. Dump the writer, or set the sequences past their columns after a restore.

## Test
`checks/known-bugs/W6503-a-replicas-dump-has-old-rows-and-a-sequence-set-back.py`, which is expected to fail.
