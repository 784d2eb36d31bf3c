# W592: five volatile calls that PostgreSQL makes otherwise

## How it showed
The comparison that found W590 also counted calls of `nextval`.

1. In `SELECT f(), f() … ORDER BY 1`, PostgreSQL 15 calls `f` once for each row and shows its value twice. Ledgerline calls it twice.
2. A subquery whose only outer column is in a select list that nothing reads runs once there, and here for each row.
3. Beside a set-returning function, PostgreSQL makes one more call when the set ends, and drops its value.
4. It makes no call in `NULL + f()`.
5. It fills two new columns of one `ALTER TABLE` row by row, and Ledgerline column by column.

## Cause
The first four are side effects of PostgreSQL's planner and executor, which Ledgerline did not copy. The fifth is because each `ADD COLUMN` rewrites the table by itself.

## First attempts
The first form's attempt failed, and was not kept. It made each output that is written like a volatile sort key read that key. But the binder has by then dropped
`COLLATE` (see W521), so `SELECT f()::text COLLATE "C", f()::text … ORDER BY 1` showed one value twice where PostgreSQL and the old code make two calls.
PostgreSQL does not share the call under a bare `DISTINCT ON` either. To make two independent values equal is worse than the bug.

The fourth is fixed for a strict function or operator with a constant null operand, which the planner now replaces by a null if another operand is volatile.
As in PostgreSQL, a function that returns a set or a `record` is left alone.
The call is still made if the null is a subquery's column or a parameter, or if the call is in a subscript, a `CASE`'s subject, an aggregate or a subquery.

The second is fixed for a subquery that only computes, filters and joins: the planner drops its unread outputs, and runs it once if no outer column is left.
It still runs for each row if the unread output is in a `VALUES` or a `WITH`, or beneath another clause such as `LIMIT`.

The third is fixed where each set is a whole output: the other outputs are then computed in step with the sets. This costs one more call for each set, as in PostgreSQL.
It still differs if one set is another's argument, or if the sets are expanded before a sort or a `DISTINCT ON`.

The fifth form's attempt failed, and was undone. It declared all of one statement's new columns first, and then filled them by at most one rewrite. That broke three things that were right:

- A default whose function reads an earlier new column of the same statement saw a null there, and so stored a wrong value.
- A rewrite tested an old check of the whole row against all of the new columns, and so gave a `23514` that PostgreSQL does not give.
- A new column's primary key was made before an earlier column's unique key, and could take its name.

## Later fixes
- The first form is fixed, now that copies are compared as they are written (W558). Calls before a sort are made in the order of the select list, and a bare `DISTINCT ON` makes its calls for every row.
- The second is fixed beneath `LIMIT`, a sort, an aggregate, a window and a set, and in a `VALUES` of one row.
- The third is fixed for nested sets, and for sets that are sorted by.
- The fourth is fixed in a select list, where the null is an output of a plain subquery or view.
- The fifth is refused with `0A000` if both defaults name one sequence and the table has two rows.
- Beside `FOR UPDATE`, stable outputs are computed with a sort key that has effects. Beside `OFFSET`, all calls are made in the order of the select list, and so are the keys of `GROUP BY`.
  Of some 1,100 to 1,400 generated queries with each clause, those that differed fell from about 200, 280 and 150 to about 90, 80 and 40.

These cost what PostgreSQL pays: beside a sort key that has effects, and with no `LIMIT`, stable calls are made before the sort.

## What is still open
- An unread outer column in a subquery's `WITH`. Dropping the unread outputs of a query with one mention was built, and had no effect: a mention within a subquery is counted as several, so that the query is stored.
- A null that is a parameter, a `WITH` query's output, or read in another clause. For a parameter, a test for null was put around each strict operation that also has a volatile operand, and undone.
  It mended the first `EXECUTE`, but broke the sixth, and functions in SQL and PL/pgSQL, which were right: PostgreSQL skips the call only under a custom plan, and chooses that by its costs.
  A refusal would catch `$1 + random()`. Nothing was built for the other two.
- Two defaults that draw through a user's function. The one rewrite failed as described above, and a refusal would catch two columns that take random ids from one function, which are right.
- A volatile output of a query that locks rows. PostgreSQL computes it before the lock, so also for a row that is then skipped, and again for a row that changed. Ledgerline computes it once, after the lock.
  Doing as PostgreSQL does was built, and undone. In 3,000 schedules of two sessions it mended about 80 counts of calls, but 8 right answers became wrong: beneath an outer `FOR UPDATE`, a subquery showed a value
  from before the wait beside the new row. That could probably be mended too, but a mistake there shows an old balance, which is worse than a gap in a sequence.
- A volatile subquery that reads the row of a sorted query, which PostgreSQL runs before the sort if all rows are wanted. Doing so was built, and undone. It mended 29 of 1,170 generated queries,
  but PostgreSQL puts a costly subquery off beneath an outer `LIMIT` and in a cursor, which binding does not know of. One `FETCH` then made three payments where PostgreSQL makes one, and a row beyond the `LIMIT` raised an error.
  That is worse than another order of a sequence's numbers. `a_sorted_cursor_runs_a_volatile_subquery_only_for_the_rows_fetched` guards against it.
- A volatile subquery that reads no column of the sorted query, which PostgreSQL runs before the sort. Doing so was built, and undone. Of 1,170 generated queries it mended 11 more than the attempt above,
  but spoiled 7, most of them sorted by the primary key: PostgreSQL then reads the index, has no sort, and makes the calls in the order of the select list.
- A sort key that reads no column, which PostgreSQL does not sort by. Dropping such a sort was built, and undone. It mended 7 of 1,177 generated queries, but `WITH TIES` then gave one row for three,
  and a hidden key's call was lost, and its error with it. Both could be guarded against, for a sort that orders nothing.
- Without a lock, an outer filter on a volatile sort key takes rows from the other volatile outputs, whose calls PostgreSQL makes for every row. Nothing was built for it. W741 mended it beside a lock, if there is no `LIMIT`.
- A filter outside a subquery that has a `LIMIT` takes rows from its volatile outputs, so that `pay(id)` is not called for a row that is then dropped. PostgreSQL calls it for every row within the limit.
  A filter on a plain column always did so, and still does. One on a stable call did after the fix of W702, and one on a locked query's volatile key after that of W556. Those two are mended:
  the binder marks a `LIMIT` whose own query's outputs have effects, and the planner then keeps such a filter above them. `a_filter_outside_a_limit_takes_no_row_from_a_call` fails without that.
  Holding back every filter was built first, and undone. Of 4,000 generated queries it left 466 wrong, where the narrow mend leaves 1,043, but it spoiled 17. In most of them a `LATERAL` subquery's filter read
  the outer row, and all the calls were made again for each such row: 12 payments for PostgreSQL's 3. The narrow mend brings that old fault back for a lateral filter on a slow column, which W702's fix had hidden.
- Two forms were right before the fixes of W556 and W741, and were found by that comparison. Nothing was built for them. If `FOR UPDATE` reaches its table only through a subquery that locks or has a `LIMIT`,
  the query counts as having no lock, so an outer filter on its volatile key takes rows from its other calls. And a filter on the volatile key of a deeper locked subquery is held above the calls of the query around that,
  which are then made for rows that PostgreSQL leaves out.
- About one generated query in a thousand that was right before the later fixes now differs, by its subqueries, or by a set beside a window or a group.

## Test
`crates/server/tests/server/volatile_calls.rs` has the fixed forms, and one test for each open form, which is expected to fail.
`counted_calls.sql` and `sorted_calls.sql` in `crates/server/tests/scripts` show the fixes and what the undone attempt broke, and their expected output is PostgreSQL's.

## Since then
One rule now covers [every function that writes](../writing-calls.md), and the tests named here were replaced. How often a sequence is drawn from is a documented difference.
