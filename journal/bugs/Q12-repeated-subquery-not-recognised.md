# Q12: a repeated subquery was not recognised

## How it showed
A subquery that stood in the select list and again in `GROUP BY` failed with `42803`, and in the `ORDER BY` of a `DISTINCT` with `42P10`.
Query builders repeat expressions in this way.

## Cause
Two subqueries were equal only if they had the same id, and each mention gets its own.

## Fix
`sql/src/expr/alike.rs` compares what the two were bound to, allowing for the distance between their ids. Comparing their texts would
be wrong where literals have become parameters of a shared plan. A volatile subquery that reads no outer column equals only itself,
since each copy has its own value.

## Cost
None that we know of.

## Test
`crates/server/tests/scripts/repeated_subqueries.sql`.
