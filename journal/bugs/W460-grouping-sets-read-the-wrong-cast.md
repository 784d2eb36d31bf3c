# W460: grouping sets still read a column from the key that is its cast

## How it showed
Generated queries were compared with PostgreSQL. With `GROUPING SETS (s, s::text)`, a subquery that read `s` got the other key's value. So did `m::bigint`
with the keys `m` and `m::int`, and `n + 1` with the keys `n` and `(n + 1)::bigint`. `x` and `x::numeric`, which only drops a modifier, were one key.

## Cause
A cast that changes no value left only its type behind. W376 and W384 told keys apart by that type, but a subquery's outer value has none,
a second cast replaces it, and nothing said which of two keys was the cast.

## Fix
In the clauses that read grouping sets, such a cast of the query's columns is a node of the expression, as in PostgreSQL. Keys are then matched as they are
written, and the rules of W376 and W384 are gone. A column that is neither a key nor dependent on one may still be read from a key that is its cast.

## Cost
With grouping sets, a few queries that PostgreSQL rejects now fail here too, with `42803`: `GROUPING(n::bigint)` of the key `n`, or `n + 1` with only the key
`(n + 1)::bigint`. So does a view of that form that an earlier build stored.

## Test
The last six queries of the second part of `crates/server/tests/scripts/two_types.sql`, whose answers were recorded from PostgreSQL.
