# W6106: the way back skips a sequence that `TRUNCATE` restarted

Found by a model testing import, streams and dumps.

## How it showed
After `--finish --way-back`, a table was emptied with `RESTART IDENTITY` on Ledgerline and given the ids 1 to 100. After the printed statement, the source gave its next row the id 1.

## Cause
PostgreSQL's subscriber restarts the sequence too. `set_sequences` in `import/sequences.sql` skips a sequence whose value is not that of `left_at`, as set by an operator. W6105 meets the same test.

## Fix
None yet. Set such a sequence by hand before you return.

## Test
`checks/known-bugs/W6106-the-way-back-skips-a-sequence-that-truncate-restarted.py`, which is expected to fail.
