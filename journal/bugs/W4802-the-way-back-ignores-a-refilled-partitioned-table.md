# W4802: the way back ignores a refilled partitioned table

Found by a model testing the mends of SQL and drivers.

## How it showed
A table of three partitions was seeded with the keys 1 to 12, emptied on Ledgerline, and given the keys 1 to 9 by its sequence. The source then drew 6. It is what remains of W3701.

## Cause
`set_sequences` in `import/sequences.sql` asks each partition alone for half of the values.

## Fix
None yet.

## Test
`checks/known-bugs/W4802-the-way-back-ignores-a-refilled-partitioned-table.py`, which is expected to fail.
