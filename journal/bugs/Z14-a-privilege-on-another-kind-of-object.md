# Z14: `has_table_privilege` answered for a schema

Found by a model comparing the planner and values with PostgreSQL 15.

## How it showed
PostgreSQL gives null for an oid of another kind.

## Cause
All objects share one look-up by oid.

## Fix
Each function takes only its own kind.

## Test
`crates/sql/tests/scripts/refused_definitions.sql` has PostgreSQL 15's output, which the old code does not give.
