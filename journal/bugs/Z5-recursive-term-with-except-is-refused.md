# Z5: a recursive term with `EXCEPT` or `INTERSECT` gets `42P19`

Found by a model testing the planner and values.

## How it showed
**Promise:** docs/sql.md, recursive CTEs and set operations work; PostgreSQL's answer or `0A000`. **Needs:** plain use.
**Shows:** `WITH RECURSIVE r(n) AS (SELECT 1 UNION (SELECT b FROM r JOIN road ON a = n EXCEPT SELECT id FROM closed))` fails with "aggregate functions are not allowed in a recursive query's recursive term". PostgreSQL gives 1 and 2 (3 of 3). **Control:** `NOT IN`.

## Cause
`recursion` in crates/planner/src/bind/with.rs takes the counts by which bind/set_op.rs computes these operations for the user's aggregates.

## Fix
Those counts are no longer taken for aggregates. A recursive reference is refused where PostgreSQL refuses it: on the right of `EXCEPT`, and on either side with `ALL`.

## Test
`crates/sql/tests/scripts/accepted_definitions.sql`.
