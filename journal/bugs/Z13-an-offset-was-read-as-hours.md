# Z13: `make_timestamptz` read `+0100` as 100 hours

Found by a model comparing the planner and values with PostgreSQL 15.

## How it showed
The stored time was 99 hours off. Only `±0100` and other offsets below 168 were misread: larger ones failed.

## Cause
The function read a signed offset as a POSIX zone, and changed its sign.

## Fix
It uses the rule for an offset in a literal, and refuses an unsigned number. The other callers of `TimeZone::lookup` are `AT TIME ZONE` and `date_trunc`, which take POSIX zones in PostgreSQL too.

## Test
`crates/sql/tests/scripts/nested_values.sql` has PostgreSQL 15's output, which the old code does not give.
