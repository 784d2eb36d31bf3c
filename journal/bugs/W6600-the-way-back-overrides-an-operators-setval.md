# W6600: the way back overrides an operator's `setval`

Found by a model testing the mends of imports.

## How it showed
Ledgerline took the ids 2 and 3 and a reserved one, 2147483647. Before opening the source, the operator ran `setval(…, 4, false)`, as the guide of 0.2.0 suggests.
The opening moved the sequence to its end, and every insert failed with `2200H`. `ALTER SEQUENCE … RESTART 4` did the same. Without a reserved row, the value that was set is skipped.

## Cause
Since W6106's fix, `set_sequences` in `import/sequences.sql` takes a sequence that shows no last value for one that nobody has set.

## Fix
None yet. Use `setval` with two arguments, or set it after the opening.

## Test
`checks/known-bugs/W6600-the-way-back-overrides-an-operators-setval.py`, which is expected to fail.
