# W378: `COPY` dropped an escaped carriage return at the end of a line

## How it showed
In the text format, a last field that ended with a backslash and a carriage return was stored without it. PostgreSQL keeps it. `COPY TO` writes `\r`, so dumps were not affected.

## Cause
The decoder took any carriage return before the newline for part of the line's end, and then ignored the backslash that was left.

## Fix
One that follows an odd number of backslashes is data.

## Cost
None.

## Test
`an_escaped_carriage_return_at_the_end_of_a_line_is_data` in `crates/sql/src/copy/decode.rs`.
