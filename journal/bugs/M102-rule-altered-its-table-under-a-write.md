# A check's function could alter its table under the write

## How it showed
Found by a model testing the paths of writes. A unique index that such a function made was valid but empty.

## Cause
A statement marked its tables as in use only for its own calls and for triggers, and not for the functions of checks,
indexes or generated columns.

## Fix
It asks the one summary of a write's effects ([design](../rules-of-a-write.md)).

## Test
`crates/sql/tests/schedules/write_effects.txt`.
