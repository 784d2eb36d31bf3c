# W4802: the way back ignores a refilled partitioned table

Found by a model testing the mends of SQL and drivers.

## How it showed
A table of three partitions was seeded with the keys 1 to 12, emptied on Ledgerline, and given the keys 1 to 9 by its sequence. The source then drew 6. It is what remains of W3701.

## Cause
`set_sequences` in `import/sequences.sql` asks each partition alone for half of the values.

## Fix
The values of all the columns that draw from a sequence are counted together.

## Test
`the_way_back_takes_nulls_and_keys_that_are_drawn_again`, whose table is partitioned.
