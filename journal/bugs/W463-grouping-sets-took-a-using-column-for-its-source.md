# W463: grouping sets took a `USING` column for its source

## How it showed
With an `integer` `t.n` joined to a `bigint` by `USING (n)`, `GROUP BY CUBE (t.n, n)` had one key where PostgreSQL has two, and `n + 1` with the key
`t.n::bigint + 1` got `42803`. Both came with W460. Before that too, `CUBE (t.n, wide.n)` of an inner join showed `n` from the other side than
PostgreSQL does, and a lateral query showed a null for an outer column in the sets that lack its cast.

## Cause
W460 kept a cast as a node only in the clauses that read the sets, and only of the query's own columns. A merged column is made earlier, in `FROM`.

## Fix
In a query with grouping sets, the merged column is the cast of the side that PostgreSQL takes, and casts of outer columns are kept too.
Queries without grouping sets are bound as before.

Some 30,000 generated queries were compared with PostgreSQL 15. The answers that still differ were of three kinds (W464, W465).
In two of them PostgreSQL contradicts itself. It gives a value from the last row in a grand total, as for `s::text::varchar` with `ROLLUP (s::text)`. And it ranks
two nulls apart with `ROLLUP (s::text, s)`, but gives Ledgerline's ranks once the groups are in a materialized `WITH` query.

## Cost
A query with grouping sets, or an earlier build's view, that selects an inner join's merged column and groups only by the side that had to be converted
now fails with `42803`, as in PostgreSQL.

## Test
The queries on `wide` in `crates/server/tests/scripts/two_types.sql`, whose answers were recorded from PostgreSQL.
