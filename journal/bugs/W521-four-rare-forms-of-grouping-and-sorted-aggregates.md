# W521: four rare forms of grouping and of sorted aggregates differed from PostgreSQL 15 (one is partly open)

## How it showed
A review of W465 and W520 compared queries with PostgreSQL 15.
1. `SELECT (SELECT tableoid > 0) FROM t GROUP BY ROLLUP (tableoid)` gave true in the total's row, and not null.
2. With `CUBE (k, k = 'k2')`, `nullif(k, 'k2')` gave `k2` in the set that has only `k`. PostgreSQL's null is right.
3. An uncorrelated `(SELECT f())` that was both an aggregate's argument and its sort key ran twice. With `DISTINCT` it got `42P10`.
4. A volatile argument and sort key that differed only by a `COLLATE`, or by an inner cast that changes no value, were computed once. PostgreSQL computes both.

## Cause
1. `tableoid` is bound as a constant, so a subquery does not take it from the group.
2. `NULLIF` is bound as a `CASE`, whose comparison was then matched to the key.
3. Two such subqueries are never equal, since elsewhere each has its own value.
4. The fix of W520 compares bound expressions, and binding drops both. So that fix brought this in. It stays, because the old bug gave wrong percentiles and duplicates.

## Fix
1. Such a query gets `0A000`. Making `tableoid` a column was not tried, since it would change every query with grouping sets.
2. With grouping sets the comparison reads a shared operand, as a simple `CASE` does, and so equals no key.
3. An aggregate compares its arguments and keys as they are written, volatile subqueries included.
4. That comparison now includes the types of all parts and the outermost `COLLATE`. **The rest is still open:** it cannot see an inner `COLLATE`, or a cast whose result is
   converted again without a node, as in `upper(f()::varchar)`. Comparing the syntax trees was not tried: it would take `f(n)` and `f(t.n)` for two expressions, which brings W520 back.
   Keeping a node for each such cast and `COLLATE` was not tried either. PostgreSQL also computes both in `string_agg(v() COLLATE "C", ',' ORDER BY v() COLLATE "C")`
   of a `varchar`, where Ledgerline computes one. With `DISTINCT`, a `COLLATE` on only one of the two is accepted, or on both of a `char(n)`, where PostgreSQL gives `42P10`.

## Cost
The refusal also hits an earlier build's view. It applies as well where such a subquery is inside an aggregate, or reads the `tableoid` of its own mention of the same table.
A `NULLIF` beside a key that is the `CASE` which it stands for can still differ from PostgreSQL. Three such queries, all with a literal `NULL` as the second argument, agreed before the fix.
They now show the first argument, as SQL asks, where PostgreSQL shows null or not by the order of the keys. Nine more differed before and after, and were not looked into.

## Test
In `crates/server/tests/server/grouping_keys.rs`: `a_subquery_does_not_read_a_tableoid_that_is_left_out`, `nullif_does_not_read_its_test_from_a_key`,
`a_volatile_subquery_that_is_argument_and_key_runs_once` and `a_volatile_key_differs_by_its_collation_and_its_inner_types`.
`a_volatile_key_differs_by_an_inner_collation`, `a_volatile_key_differs_by_a_cast_that_is_undone` and `a_nullif_reads_the_case_that_it_stands_for` show what is open, and are expected to fail.
