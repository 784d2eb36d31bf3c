# Z6: an `xid8` became a JSON number

Found by a model comparing the planner and values with PostgreSQL 15.

## How it showed
PostgreSQL writes a string, so a search for one found no row.

## Cause
It is held as an integer, and the two places that except `oid` knew only that type.

## Fix
Both ask one predicate, which covers `xid` and `xid8`, and arrays and domains of all three.

## Test
`crates/sql/tests/scripts/nested_values.sql` has PostgreSQL 15's output, which the old code does not give.
