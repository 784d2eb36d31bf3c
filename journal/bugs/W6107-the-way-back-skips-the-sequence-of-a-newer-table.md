# W6107: the way back skips the sequence of a newer table

Found by a model testing import, streams and dumps.

## How it showed
After `--finish --way-back`, both sides were given a table with a `bigserial`, and Ledgerline used the ids 1 to 100. After the printed statement, the source gave its next row the id 1.

## Cause
`set_sequences` in `import/sequences.sql` joins with `left_at`, which has only the sequences from the time of the move.

## Fix
None yet. Set the sequences that are newer than the move by hand before you return.

## Test
`checks/known-bugs/W6107-the-way-back-skips-the-sequence-of-a-newer-table.py`, which is expected to fail.
