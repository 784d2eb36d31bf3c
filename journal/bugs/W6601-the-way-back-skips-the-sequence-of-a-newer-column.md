# W6601: the way back skips the sequence of a newer column

Found by a model testing the mends of imports.

## How it showed
While PostgreSQL followed, both sides added a `bigserial` column to a table with a row. Ledgerline then gave out the numbers to 101. After the opening, PostgreSQL gave out 2.

## Cause
Numbering the old rows drew from the new sequence. `set_sequences` in `import/sequences.sql` takes any sequence that is newer than the move and shows a value for one that an operator has set. W6107's fix left this.

## Fix
None yet. Set such a sequence before the opening.

## Test
`checks/known-bugs/W6601-the-way-back-skips-the-sequence-of-a-newer-column.py`, which is expected to fail.
