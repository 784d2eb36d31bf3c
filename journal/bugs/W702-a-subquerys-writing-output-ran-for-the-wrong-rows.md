# W702: a subquery's writing output ran for the wrong rows

## How it showed
`SELECT * FROM (SELECT (SELECT count(*) …) n, pay(id) FROM due) d WHERE n = 0` paid every row, where PostgreSQL 15 pays those that pass.
`SELECT note FROM (SELECT (SELECT pay(1)) receipt, 'done' note) p` paid nothing, where PostgreSQL pays once.

## Cause
A filter was not moved beneath a column that has a subquery or a user's function, so as not to compute that twice. And a subquery that reads no outer column counts
as stable, since it runs once, so it was dropped when nothing read it.

## Fix
Beside an output that may write, a filter without a subquery is moved beneath the columns that do not. An output that may write is kept. The cost is that the filtered column may be computed twice.

## Test
`crates/server/tests/scripts/writing_outputs.sql`, whose expected output is PostgreSQL's. It fails without the fix.
