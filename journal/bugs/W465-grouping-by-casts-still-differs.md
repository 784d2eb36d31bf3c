# W465: three rare forms of grouping differed from PostgreSQL 15

## How it showed
Generated queries were compared with PostgreSQL 15.
1. With `GROUPING SETS (s, s::text)`, `s::text::varchar` was null where the key `s::text` is left out. PostgreSQL has it null where `s` is.
2. `SELECT n FROM t FULL JOIN wide USING (n) GROUP BY t.n, wide.n` failed with `42803`, as did an inner join's converted column that is grouped by its source.
3. `string_agg(DISTINCT c, ',' ORDER BY c)` of a `char(n)` failed with `42P10`.

## Cause
1. PostgreSQL's planner folds the two casts after its parser has matched the expression to a key. That is its own fault: with `ROLLUP (s::text)` it shows one row's
   value in the grand total. A `USING` column's cast, an implicit one and a wider modifier each count as one of the two.
2. Such a merged column was a column of its own, while PostgreSQL spells it out before it checks the grouping.
3. The aggregate's argument was compared with its ordering after it had been converted to `text`.

## Fix
1. Copying PostgreSQL would bring in wrong answers. The binder folds the casts as PostgreSQL does, only to compare, and refuses with `0A000` if two keys become one,
   or if an expression would read other keys among those that some set lacks.
2. Merged columns are spelled out in the keys and the outputs: always with grouping sets, and otherwise only if the query would fail. An inner join whose left side needs
   a real conversion now gives the right side, as in PostgreSQL. If the left is only widened, the merged column cannot be told from a cast of that side, so a query
   that needs it to be the right side gets `0A000`. With grouping sets, so do a merged column and its `coalesce` as two keys, and a subquery that reads a merged key.
3. A sort key that is written like an argument is converted with it.

Some 87,000 generated queries were compared with PostgreSQL 15 on the final code. Where PostgreSQL gave rows, Ledgerline gave the same or `0A000`, except in 64
queries with a window over grouping sets. There PostgreSQL contradicts itself (W463): each gives Ledgerline's rows once its groups are in a materialized `WITH` query.
Some that PostgreSQL rejects are accepted, since a cast that changes no value is overlooked. `docs/sql.md` lists both.

## Cost
The refusals also hit an earlier build's view, and queries whose rows happened to agree: about a third of those that the first refusal met.
A few more queries that PostgreSQL rejects are accepted, such as a full join's `varchar` column that is grouped by the `coalesce` of sides with unlike lengths.
A grouped query with such a merged column copies its `FROM` once when it is bound.

## Test
`two_casts_that_decide_which_key_is_read_are_refused`, `a_using_column_is_grouped_by_its_sources` and `a_distinct_aggregate_is_ordered_by_its_padded_argument`
in `crates/server/tests/server/grouping_keys.rs`.
