# T12 and T13: `FOR UPDATE` mixed two versions of a row, and locked too much through a view

## How it showed

T12: at READ COMMITTED, `LEFT JOIN plans p ON p.id = a.plan … FOR UPDATE OF a` waited for a row whose plan
then changed, and returned plan 2 with the rate of plan 1. A `LATERAL` subquery gave a fee from the old
balance.

T13: `SELECT … FROM ready ORDER BY priority LIMIT 1 FOR UPDATE SKIP LOCKED`, over a view, locked every job,
and a second worker was told that there were none.

## Cause

After a wait, the lock replaced the table's own columns and tested the conditions of `WHERE` and of inner
joins. Nothing else that was made from the row followed it. For the same reason a view's rows had to be locked
inside the view, beneath its computed columns, and so beneath the outer query's joins, sort and limit.

## Fix

The planner now derives the recheck from the query beneath the lock (`plan/recheck.rs`). Its steps test
conditions, compute expressions again, and make an outer join's side null if that no longer matches. As in
PostgreSQL, the other tables keep their rows, and so do functions in `FROM` and subqueries that group or
limit. The binder's own list of conditions is gone.

A test runs as soon as the columns that it reads are known. At first the steps ran in the order written, so a
view's `total / shares` was computed before the query's `shares <> 0`, and failed with 22012. A lateral subquery or
row of `VALUES` that reads no table is computed whole, so it can also gain a row that it did not have before the wait.

PostgreSQL also computes two other things in `FROM` again: a lateral `UNION ALL`, and a set-returning SQL function that it can
inline. At first these kept what they had made of the old row. They can give any number of rows, and the recheck works on one,
so the statement now fails with `40001` if a column that they read has changed, and the row passes the other tests.

With that, the binder can lift the locks out of a view or a subquery that only filters, joins and computes
(`lift_locks`), which is when PostgreSQL does. Such a view on the nullable side of an outer join is now
refused with 0A000, as a table is there, and as PostgreSQL refuses it.

## Cost

Those two forms need a retry at READ COMMITTED, where PostgreSQL needs none. `docs/sql.md` lists that.

## Test

`crates/server/tests/schedules/locked_joins.txt`, which PostgreSQL plays too.
