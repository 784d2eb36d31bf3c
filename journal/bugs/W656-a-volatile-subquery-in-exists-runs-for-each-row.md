# W656: a volatile subquery inside `EXISTS` runs for each outer row (partly open)

## How it showed
`WHERE EXISTS (SELECT FROM (SELECT nextval('s') AS id FROM generate_series(1, 1)) d WHERE d.id = t.id)` matched five rows of five. PostgreSQL 15 matched one.

## Cause
PostgreSQL makes a join of an `EXISTS` unless its own `WHERE` is volatile. Here a volatile call anywhere in it kept it a subquery. The fix of W650 stores only what has a `LIMIT`.

## Fix
An `EXISTS` or `NOT EXISTS` that is a term of a `WHERE` becomes a join if its only volatile calls are outputs of subqueries that read no outer column. A join computes those once.
A first form also joined `FROM q, f(q.id)`, and so called `f` for rows that PostgreSQL never reaches. That is left a subquery, as is whatever has a lock or a `LIMIT`.

An `EXISTS` under an `OR` or in a select list cannot be a join, and PostgreSQL hashes it if it meets the outer row only in equalities. If those are on volatile outputs, its `FROM` is now stored.
If one is on a plain column too, a write's condition is refused with `0A000`. Storing that was tried: it lost the index, and called the function for rows that PostgreSQL skips when there is one outer row.

## Cost
Such a subquery may now be computed whole, as in PostgreSQL, where an index used to find its rows. A join also computes it whole where PostgreSQL's nested loop stops at the first match, as the old code did.
The refusal covers some writes that had happened to be right.

## What stays open, and what was tried
A first attempt stored the subquery like a batch, and broke an `EXISTS` with an `OFFSET 0` or a `HAVING`, which runs for each row in PostgreSQL. Those are now left alone (W660).
A subquery that is searched by a plain column still runs for each row, unless it is joined. Storing it would replace an index look-up by a pass over all the rows, for each outer row.
So does one with a volatile condition, or in an `EXISTS` that reads a query further out. A whole fix needs a hashed `EXISTS`, and PostgreSQL's choice by cost of when to use it.
The recheck of a row that changed meanwhile also runs a joined subquery again (W328).

## Test
`crates/server/tests/scripts/volatile_exists.sql` has PostgreSQL 15's output, which the old code does not give. `crates/server/tests/server/volatile_calls.rs` tests the refusal.
Three of its tests are expected to fail: `a_volatile_condition_of_a_subquery_inside_exists_is_tested_once`,
`a_volatile_subquery_that_an_exists_under_or_searches_by_a_plain_column_runs_once` and `a_joined_exists_stops_its_volatile_subquery_at_the_first_match`.
