# Q25: `E'\v'` was a vertical tab

## How it showed
`ascii(E'\v')` gave 11. PostgreSQL 15 reads the letter `v`, and gives 118.

## Cause
The parser is a later version's, which knows this escape.

## Fix
The escape is refused with `0A000` (`check_escapes`, beside the parser), since its author may have meant either.

## Test
The schedule about the vertical tab in `crates/server/tests/schedules/built_in_names.txt`.
