# W375: `ARRAY[…]` of a subquery's array column built a malformed value

## How it showed
`SELECT id FROM (SELECT id, a || 5 AS x FROM t) s WHERE ARRAY[x::bigint[]] = '{{1,2,5}}'` found no row. Under a `CASE` or in a subquery the same
expression gave `{"{1,2,5}"}`, an array whose item is an array. An implied cast was enough, as from `varchar[]` to `text[]`.

## Cause
A cast that changes no value only gives its operand another type. When the planner put a computed column's expression in the column's place, that
type was lost. `ARRAY[…]` made one more dimension only if its first item had exactly its own type.

## Fix
It does so whenever that item is an array of any type. Nothing else in an expression's evaluation reads the type of an operand.

## Cost
None.

## Test
The first part of `crates/server/tests/scripts/two_types.sql`, whose answers were recorded from PostgreSQL.
