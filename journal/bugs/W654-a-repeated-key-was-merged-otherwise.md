# W654: a key that was declared twice was merged by other rules

## How it showed
A table with `UNIQUE (x) INCLUDE (y), UNIQUE (x)` got only the first key, so it took duplicates once `y` was dropped. One with `email text UNIQUE, CONSTRAINT c UNIQUE (email)` got two
keys where PostgreSQL 15 makes one, so dropping `c` left the column unique.

## Cause
The comparison of two keys overlooked `INCLUDE`, and a key with a name was never merged.

## Fix
As in PostgreSQL, keys of one definition are merged if their columns, included columns and options agree, and the first name that was given is kept. Existing tables keep their keys.

## Test
`crates/server/tests/scripts/repeated_keys.sql` has PostgreSQL 15's output, which the old code does not give.
