# W465: three rare forms of grouping still differ from PostgreSQL 15 (not mended)

## How it showed
Generated queries were compared with PostgreSQL 15.
- With `GROUPING SETS (s, s::text)`, `s::text::varchar` is null where the key `s::text` is left out. PostgreSQL has it null where `s` is. Before W460 some such queries agreed.
- `SELECT n FROM t FULL JOIN wide USING (n) GROUP BY t.n, wide.n` fails with `42803`, as does an inner join's converted column that is grouped by its source.
- `string_agg(DISTINCT c, ',' ORDER BY c)` of a `char(n)` fails with `42P10`.

## Cause
PostgreSQL's planner folds the two casts after its parser has matched the expression to a key. That is its own fault: with `ROLLUP (s::text)` it shows one row's value in
the grand total, and it gives Ledgerline's answer once `s::text` is a column of a subquery. A `USING` column's cast counts as the first of the two.

In the other two PostgreSQL is right. Here such a merged column is a column of its own, and the aggregate's argument is compared with its ordering after it has been converted to `text`.

## Fix
None. Copying the first would bring in wrong answers. The other two give an error and no value, and `docs/sql.md` says how to write them.

## Cost
None.

## Test
The last three tests of `crates/server/tests/server/grouping_keys.rs` are expected to fail.
