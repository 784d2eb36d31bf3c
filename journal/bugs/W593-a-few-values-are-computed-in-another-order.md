# W593: a few of a written row's values are computed in another order

## How it showed
The review of W590 compared some 600 writes with PostgreSQL 15. These differed. Only a sequence or another side effect can show it.

1. In `INSERT … SELECT * FROM (SELECT g()) q`, where `g` is not volatile but reads `lastval()`, PostgreSQL calls `g` after the defaults of earlier columns. Ledgerline calls it before them.
2. If an insert's query is sorted by a call, PostgreSQL computes the other outputs that are not volatile before the sort, and Ledgerline after it.
3. Under `OVERRIDING USER VALUE`, PostgreSQL computes the value that it discards, if that is of a query or of a list of several rows. Ledgerline does not.
4. In `SET a[f()] = f()`, PostgreSQL computes the subscript first, and Ledgerline computed the value first.
5. If the result of a call in an insert's query does not fit its column, PostgreSQL has by then drawn the defaults of earlier columns. Ledgerline has not, so it
   leaves no gap in the sequence, and if another value of the row does not fit either, it may report the other error. This one came with the fix of W590, whose bug was worse.

## Cause
The first two follow from where each planner computes an output. The third and fifth are because a value, its conversion and its column are one expression here.
The fourth was the order of that expression's operands.

## Fix of the fourth
The operands are now in PostgreSQL's order: the subscripts, with a slice's upper bound before its lower one, and then the value. That holds for arrays and for `jsonb`.
A null subscript still fails only after the value has been computed, so if both fail the error is the value's, where PostgreSQL gives `22004`.

## Fixes of the others
- The first is fixed where PostgreSQL merges the query into the insert. If the row has a call with effects, the outputs of plain subqueries, views and `WITH` queries that call a user's function
  are put in the places that read them (`bind/pulled_up.rs`).
- The second is fixed with W592: stable outputs are computed beside the sort keys.
- The third and fifth are fixed for a query. Its calls are now computed as its own row, and converted afterwards in the table's order. This costs one more operator in such an insert.
  A discarded call in a list of several rows, or in a subquery that reads no outer column, is refused with `0A000`.

## What is still open
The first form is left if the inserted query is not merged. Moving the calls up in every select list that has a call with effects was built, and undone: in 15,000 generated queries it made some ten
wrong that had been right, beside `OFFSET`, a window or `FOR UPDATE`, where Ledgerline computes a plain output later than PostgreSQL does.
It is also left for an insert in `WITH` that reads another `WITH` query. Whether that query runs in place is not known until the rest of the statement is bound.
Neither is refused, since a view with a stable function is an ordinary source for an insert, and nothing shows whether the function reads a sequence.

## Test
`crates/server/tests/server/volatile_calls.rs` has the fixed forms, and one test for each open form, which is expected to fail. `inserted_calls.sql` and the end of
`value_order.sql` in `crates/server/tests/scripts` have PostgreSQL's output, and failed before the fixes.

## Since then
PostgreSQL's manual allows Ledgerline's answer, so what was open is now [a documented difference](../writing-calls.md#the-other-differences), and its tests assert that answer.
