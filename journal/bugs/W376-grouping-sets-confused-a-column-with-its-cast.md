# W376: grouping sets took a column and its cast for one key

## How it showed
`GROUP BY GROUPING SETS (n, n::bigint)` and `ROLLUP (s, s::text)` showed both values in rows where PostgreSQL shows a null for one, and `GROUPING` gave 0.

## Cause
A cast that changes no value leaves no node in the expression, only another type, and the comparison of expressions ignores that type.

## Fix
Keys of different types are different keys. An expression stands for the key of its own type if there is one, and otherwise for any that is written alike. W460 has since replaced this rule.

## Cost
None.

## Test
The second part of `crates/server/tests/scripts/two_types.sql`, whose answers were recorded from PostgreSQL.
