# W656: a volatile subquery inside `EXISTS` runs for each outer row

## How it showed
`WHERE EXISTS (SELECT FROM (SELECT nextval('s') AS id FROM generate_series(1, 1)) d WHERE d.id = t.id)` matched five rows of five. PostgreSQL 15 matched one.

## Cause
PostgreSQL makes a join of an `EXISTS` unless its own `WHERE` is volatile. Here a volatile call anywhere in it kept it a subquery. The fix of W650 stores only what has a `LIMIT`.

## Fix
If an `EXISTS` meets the outer row only in equalities with volatile outputs, its `FROM` is stored, and so computed once. No index could serve such a search before either.
Whatever has a lock or a `LIMIT`, or reads an outer column, as `FROM q, f(q.id)` does, is left as it was.

## Cost
The stored rows take memory or temporary space. Where PostgreSQL's plan for a few outer rows runs the subquery again for each, it is now run once.
A stored `UNION ALL` can also be computed further than it is needed. With `id = 2 AND EXISTS (SELECT FROM (SELECT id FROM u UNION ALL SELECT f(50)) b, t a WHERE b.id = t.id AND a.id = b.id)`,
`f` is called once, where PostgreSQL and the old code stop at a match in the first branch and never call it. The rows are the same. For many outer rows the old code repeated the call, so the fix stays.

## What stays open, and what was tried
A subquery that is searched by a plain column or by an inequality still runs for each row. So does one with a volatile condition, or in an `EXISTS` that reads a query further out.
A whole fix needs PostgreSQL's choice by cost between a hash and a nested loop. Four things were built and undone.

- **Storing every such subquery** broke an `EXISTS` with an `OFFSET 0` or a `HAVING`, which runs for each row in PostgreSQL (W660).
- **Storing one that is searched by a plain column** lost the index, and called the function for rows that PostgreSQL skips when there is one outer row.
- **Making a join of the `EXISTS`** mended more, but computed the whole subquery where PostgreSQL stops at a match or looks at one tenant's rows.
  With `WHERE tenant = 1 AND EXISTS (SELECT FROM v WHERE v.tenant = t.tenant AND …)`, a function in the view ran for every tenant, and failed on another's row.
  That remained when only an `EXISTS` with an equality was joined, and when that had to be on a volatile output.
- **Refusing a write** that searches by both a volatile output and a plain column refused statements that had been right.

The last two harmed any function that is volatile merely because it was not declared otherwise. An application is far likelier to have one of those than to search a subquery that draws numbers.

## Test
`crates/server/tests/scripts/volatile_exists.sql` has PostgreSQL 15's output, which the old code does not give. In `crates/server/tests/server/volatile_calls.rs`, three tests fail with the join or the refusal:
`an_exists_stops_its_volatile_subquery_at_the_first_match`, `an_exists_that_is_searched_by_a_plain_column_spares_the_other_rows` and
`a_write_may_search_an_exists_under_or_by_a_volatile_output_and_a_plain_column`. The three that are marked W656 there are expected to fail.
So is `an_exists_stops_before_the_call_in_a_later_branch` in `crates/server/tests/server/writing_calls.rs`.

## Since then
One rule now covers [every function that writes](../writing-calls.md), and the tests named here were replaced. How often a sequence is drawn from is a documented difference.
