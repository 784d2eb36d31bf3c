# W381: a `"char"` beyond ASCII sorted before the letters

## How it showed
`'é'::"char" > 'a'::"char"` was false. In PostgreSQL it is true. Sorts and ranges were wrong likewise. This is the one-byte type of the catalogs, not `char(n)`.

## Cause
Such a value is kept as its text, here `\303`, and was compared as that.

## Fix
It is refused with `0A000`, in text, in binary and in a cast. The catalogs hold none, and a representation of its own would change stored keys.

## Cost
Such values can no longer be written, nor restored from a dump. Those that are stored can still be read, and sort as before. A stored check, default or index that makes one
fails the statements that use it, until it is dropped.

## Test
`a_char_beyond_ascii_is_refused` in `crates/value/tests/formats.rs`.
