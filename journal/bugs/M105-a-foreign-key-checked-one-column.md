# M105: a foreign key checked one of its two columns

Found by a model reading the paths of writes and of DDL.

## How it showed
With a unique index on `(a, a)`, a key to `(a, b)` accepted any `b`.

## Cause
An index was taken if it was as long as the key and each of its columns was in the key.

## Fix
The key's columns must be distinct, and each must be in the index.

## Test
`crates/sql/tests/scripts/refused_definitions.sql` has PostgreSQL 15's output, which the old code does not give.
