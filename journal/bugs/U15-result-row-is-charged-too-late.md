# U15: a result row was charged only after it had been written

## How it showed
One query that returned a value of 10 MB in 90 columns grew a node by 2.1 GB, with a budget of 128 MB, before it failed
with `53200`.

## Cause
A reply was charged once its row was whole, and only the limit of 1 GB on a row stopped it sooner.

## Fix
A row for the client, or of `COPY TO`, is charged after each column.

## Test
`a_result_row_that_repeats_one_large_value_is_charged_as_it_is_written` in `resident_memory.rs`.
