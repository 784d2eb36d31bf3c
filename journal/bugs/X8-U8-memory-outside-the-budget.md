# X8 and U8: short requests took gigabytes outside the budget

## How it showed
X8: any role could grow a node by gigabytes, whatever `client_memory_mb` said, with a row that repeats one large value,
an array of numbers with long runs of zeros, a line of `COPY` with millions of fields, a very long name, list or
interval, a verifier with a huge salt, or large parameters in the unnamed portal. U8: savepoints were not charged.

## Cause
Each built the whole of something before it looked at the size, or kept something that was thought too small to charge.

## Fix
A row, a key and a row that is sorted or spooled stop being encoded once they are too long. A number counts the zeros
after its point, and `jsonb_pretty` its indentation. `COPY` keeps one field more than there are columns. Names, lists of
names and of privileges, intervals and passwords have limits. The unnamed portal's parameters and savepoints are
charged. The unnamed statement is charged with [everything else that is compiled](U5-compiling-is-not-charged.md).

## Cost
The new limits are in `docs/sql.md`.

## Test
`large_inputs::what_would_grow_without_bound_is_refused_first` and the two tests of charges beside it,
`the_fields_past_the_last_column_are_not_kept`, and
`a_row_or_a_key_that_repeats_one_large_value_is_refused_before_it_is_written_out` in `resident_memory.rs`.
