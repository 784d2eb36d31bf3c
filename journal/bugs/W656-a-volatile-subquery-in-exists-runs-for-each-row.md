# W656: a volatile subquery inside `EXISTS` runs for each outer row (partly open)

## How it showed
`WHERE EXISTS (SELECT FROM (SELECT nextval('s') AS id FROM generate_series(1, 1)) d WHERE d.id = t.id)` matched five rows of five. PostgreSQL 15 matched one.

## Cause
PostgreSQL makes a join of an `EXISTS` unless its own `WHERE` is volatile. Here a volatile call anywhere in it kept it a subquery. The fix of W650 stores only what has a `LIMIT`.

## Fix
An `EXISTS` or `NOT EXISTS` that is a term of a `WHERE` becomes a join if its only volatile calls are outputs of subqueries that read no outer column. A join computes those once.
A first form also joined `FROM q, f(q.id)`, and so called `f` for rows that PostgreSQL never reaches. That is left a subquery, as is whatever has a lock or a `LIMIT`.

## Cost
Such a subquery may now be computed whole, as in PostgreSQL, where an index used to find its rows.

## What stays open, and what was tried
An `EXISTS` under an `OR` or in a select list cannot be a join. PostgreSQL hashes it or runs it for each row, by its form and by estimated cost. The recheck of a row that
changed meanwhile also runs the subquery again (W328).

The attempt stored the subquery like a batch, if every condition on it was an equality with a volatile output. That mended the test below. But it broke two queries that had agreed with
PostgreSQL, whose `EXISTS` had an `OFFSET 0` or a `HAVING` and so runs for each row there. It also missed a subquery with a second condition, or one that is searched by a plain column.
Storing those would replace an index look-up by a pass over all the rows, for each outer row. The attempt was undone. A whole fix needs a hashed `EXISTS`, and PostgreSQL's choice of when to use it.

## Test
`crates/server/tests/scripts/volatile_exists.sql` has PostgreSQL 15's output, which the old code does not give.
`a_volatile_subquery_inside_exists_under_or_runs_once`, in `crates/server/tests/server/volatile_calls.rs`, is expected to fail.
