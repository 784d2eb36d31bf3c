# W1300: a default's literal was read anew as its column's next type

Found by a model that tested the mends of types and definitions.

## How it showed
After `ALTER COLUMN … TYPE interval`, a generated `'30'` of an `interval day` stored 30 seconds.

## Cause
A `ROW`, or a generated column's string, is stored without a type, and gets its column's whenever it is bound.

## Fix
A change of type first writes in a cast to the old one. That replaces S18's special refusal, since no cast leads on to another composite type.

## Test
`crates/sql/tests/scripts/typed_defaults.sql`.
