# J4: one bad bit in a sort's file changed a committed row

Found by a model testing storage.

## How it showed
A bit was flipped in the temporary file of `ADD PRIMARY KEY`. The statement succeeded, and "pay 1000 cents" had become "pay 9000 cents" on all six copies.

## Cause
The files of sorts, spools and queued triggers had no checksums. The engine's spill files have them.

## Fix
Each record in a file is followed by four bytes of its xxh3, and a mismatch or a cut-off record is `58030`. Those three and the engine's are all the callers of `write_temporary`.

A checksum for each block would cost less. But a spool's readers start in the middle of blocks, and a recursive query flushes a block for each step, so the list of blocks would have grown outside the budget. The cost is four bytes and one hash for each spilled row, which was not timed.

## Test
`any_flipped_bit_is_an_error_before_it_reaches_a_record` and `a_damaged_row_is_an_error`.
