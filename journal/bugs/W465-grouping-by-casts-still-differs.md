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
1. **This is partly open, as the last section says.** Copying PostgreSQL would bring in wrong answers. A wide refusal was tried first: the binder folded the casts as PostgreSQL does, only to compare, and gave `0A000` if
   an expression would then read other keys. It was undone, because it refused ordinary reports that had been right, and made such views of an earlier build unreadable.
   One was `SELECT r, sum(x) FROM sales JOIN reg USING (r) GROUP BY ROLLUP (r) HAVING r <> 'w'`, with a `varchar` and a `text` column. Where the two differed in a total's row
   and that was looked into, Ledgerline had the null that SQL asks for.
2. Merged columns are spelled out in the keys and the outputs: always with grouping sets, and otherwise only if the query would fail. An inner join whose left side needs
   a real conversion now gives the right side, as in PostgreSQL. If the left is only widened, the merged column cannot be told from a cast of that side, so a query
   that needs it to be the right side gets `0A000`. With grouping sets, so do a merged column and its `coalesce` as two keys, and a subquery that reads a merged key.
3. A sort key that is written like an argument is converted with it.

Some 87,000 generated queries were compared with PostgreSQL 15 while that refusal was in place. Where PostgreSQL gave rows, Ledgerline gave the same or `0A000`, except in 64
queries with a window over grouping sets. There PostgreSQL contradicts itself (W463): each gives Ledgerline's rows once its groups are in a materialized `WITH` query.
Once it was undone, 21,000 more were compared with PostgreSQL and with the build from before these fixes. None that had been right gave other rows, and 18 got the `0A000` above.
Of those that had failed, only two with such a window gave other rows than PostgreSQL.
Some that PostgreSQL rejects are accepted, since a cast that changes no value is overlooked. `docs/sql.md` lists both.

## Cost
The refusals also hit an earlier build's view, and a few queries whose rows happened to agree.
A few more queries that PostgreSQL rejects are accepted, such as a full join's `varchar` column that is grouped by the `coalesce` of sides with unlike lengths.
A grouped query with such a merged column copies its `FROM` once when it is bound.

## Test
`a_using_column_is_grouped_by_its_sources` and `a_distinct_aggregate_is_ordered_by_its_padded_argument`
in `crates/server/tests/server/grouping_keys.rs`. There, `two_casts_that_decide_which_key_is_read_are_refused` shows the narrower refusal, and
`an_ordinary_report_with_two_casts_is_not_refused` guards against the wide one.

## The narrower refusal, and what it leaves
`bind/folded_keys.rs` folds the casts again, only to compare. It gives `0A000` if an expression that is no key comes to read a key that it was not written from and that is in other sets, or if
a whole output is two written casts of which the first is a key. The former takes two keys over one column. At first any two keys that became one were refused, which was too much (W551). Of 2,811 generated reports with one key over a `USING` column or a cast,
it refused seven, and those that were looked at had two written casts. It costs an earlier build's view of these forms, and some such queries whose rows had agreed.

**Still open** is the expression that matches no key once PostgreSQL has planned it. PostgreSQL then computes it from some row of the group, where SQL asks for null.
- It cannot be copied, since the row depends on the plan. Over the `varchar` values `e` and `w`, the total of `SELECT r, upper(r) FROM sales JOIN reg USING (r) GROUP BY ROLLUP (r)`
  had `W` with `ORDER BY r`, and `E` with `ORDER BY r DESC`. With `HAVING r <> 'w'` PostgreSQL kept the total or dropped it, by the order in which the rows had been inserted and by the plan.
  Only where the set's other keys fix the column is there one value to copy, and it is still not the null that SQL asks for.
- It cannot be refused, since that very query is an ordinary report. That was the wide refusal.

The same follows from PostgreSQL's other simplifications, as of `NOT n = 2` to `n <> 2`, and from a correlated subquery in a key, of which each copy gets its own plan.
Those simplifications can also lead to another key. Only casts and the conditions that a literal decides are imitated, as the rest would take PostgreSQL's whole simplifier, with its inlining of functions.
PostgreSQL also takes a constant key for the same in every row, though some have null. So its `DISTINCT` drops a row that differs, and its windows split partitions by the order of their input.
A label among the keys of a sorted report is ordinary too, so that is not refused.

W554 mended the negations and subqueries whose columns are keys, and refuses two forms that no report needs. The rest was weighed as follows.
- Refusing every `NOT` of a key, except beside a `GROUPING`, was tried and undone. Of 14,000 generated reports it refused 190 that had been right,
  such as `CASE WHEN x > 2 THEN 'y' WHEN NOT x > 2 THEN 'n' END` with `ROLLUP (x > 2)`.
- `coalesce((SELECT name …), 'Total')` with that subquery as the key is the usual way to label a total, so it is not refused. PostgreSQL shows some row's name there.
  With `ROLLUP ((SELECT name … r), r)` its value could be copied, but that would take the name from every subtotal, so it was not.
- `DISTINCT` over a constant key has no one answer to copy. With `enable_sort` off, PostgreSQL gives Ledgerline's rows.

A `COALESCE` that a literal decides, as the key `coalesce(1, n)`, is now imitated as a `CASE` is. Of 811 generated reports with a `COALESCE` as a key, that mended 348 and spoiled none.
Another 51 still differ, as when the literal has to be converted from an integer to `numeric`. `a_total_has_the_value_of_a_coalesce_that_a_literal_decides` fails without it.

A second copy of a volatile subquery that is a key was null in a subtotal too. If the set has the subquery's columns as keys, that copy is now run from them, as W554 does for other subqueries and as PostgreSQL does.
Of 1,026 generated reports with such a key, that mended 455 and spoiled none, and 327 still differ. `a_copy_of_a_volatile_subquery_that_is_a_key_is_run_from_its_columns` shows it.
Where the set lacks those columns, PostgreSQL takes some row, which is the open bug. `a_total_has_the_value_of_a_volatile_subquery_that_is_a_key` shows that, and is expected to fail.

Four more refusals were built, and compared with PostgreSQL on generated reports of just their forms. All were dropped, since each refused many that are right, and Ledgerline's other answers are those that SQL asks for.

| Refused, if a set leaves the key out | Had differed | Had been right |
|---|---|---|
| `DISTINCT` with a constant key among the outputs | 0 | 72 |
| A sort by a constant key | 173 | 129 |
| A window with a constant key | 125 | 242 |
| An output that compares a key with `true` or `false`, which can also lead to another key | 199 | 303 |

These tests show what is open, and are expected to fail: `a_total_has_the_value_of_a_key_that_is_cast_twice`, `a_total_has_the_value_of_a_key_that_is_simplified_away`,
`a_total_has_the_value_of_a_key_that_is_negated_inside_an_output`, `a_total_has_the_value_of_a_key_that_is_simplified_to_a_constant`, `a_simplified_expression_reads_another_key`,
`a_total_has_the_value_of_a_subquery_that_is_a_key`, `distinct_overlooks_a_constant_key`, `a_sort_overlooks_a_constant_key` and `a_window_overlooks_a_constant_key`.

## Since then
PostgreSQL's manual allows Ledgerline's answer, so what was open is now [a documented difference](../writing-calls.md#the-other-differences), and its tests assert that answer.
