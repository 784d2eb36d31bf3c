# W706: calls that PostgreSQL repeats or spares

## How it showed
The comparison that found W700 counted the calls of a function that writes.

1. If another transaction has the row, PostgreSQL 15 computes `SET n = f()`, or an output beside `FOR UPDATE`, before it waits, and again afterwards. It also
   does so for a row that it then skips or finds deleted. Ledgerline calls `f` once, for the row that it has locked.
2. PostgreSQL computes a window's argument whenever a frame needs it, a cursor's row whenever it is fetched, and the subject of `> ALL` for each comparison.
   It runs a subquery before `BETWEEN` or `IN` once for each comparison. Ledgerline computes each once.
3. PostgreSQL stops at the first field that decides `(f(), g()) IS NULL`, skips the subject of `IN` if the subquery is empty, drops an argument that an inlined
   function ignores, and may plan `f() AND $1` with the parameter's value. Ledgerline makes these calls.

## Cause
Each is a side effect of PostgreSQL's planner or executor, which Ledgerline did not copy.

## What was mended
- A constant operand of `AND` or `OR` spares the others (W703).
- `(f(), g()) IS NULL` and `IS NOT NULL` are planned as one test for each field, and stop at the first that fails.
- The subject of `IN`, `ANY` or `ALL` is not computed if an uncorrelated subquery has no rows.

## Where a copy of PostgreSQL would pay twice
These are the calls that were counted on both systems. No fix was built, since each would repeat a write that is now made once.

| Statement | PostgreSQL 15's calls | Ledgerline's calls |
|---|---|---|
| `SET n = pay(id)`, or `pay(id)` beside `FOR UPDATE`, for one row that changes during the wait | 2 | 1 |
| The same, if the row is deleted during the wait or is skipped as locked | 1 | 0 |
| `sum(pay(id)) OVER (ORDER BY id ROWS 1 PRECEDING)`, for five rows | 8 | 5 |
| A cursor that fetches two rows and then the first again | 3 | 2 |
| `pay(9) > ALL (…)`, for a subquery of five rows | 5 | 1 |
| `(SELECT pay(1)) BETWEEN 0 AND 5` | 2 | 1 |
| `(SELECT pay(2)) IN (a, n, 7)` | 3 | 1 |

The second line cannot be had without the first. The call would have to come before the lock is asked for, when it is not known what will become of the row.
If the row then changes, the value is stale, and the function must be called again. And a row that is skipped is one that another worker is paying.
If `pay` itself updates its row of `due`, PostgreSQL skips every row after calling for it: `SELECT pay(id) FROM due … LIMIT 5 FOR UPDATE` paid all 160 open rows there and returned none. Ledgerline pays and returns 5.

A correlated `pay(id) IN (…)` is of the same kind as `> ALL`: PostgreSQL calls once for each row that it compares, and so not at all if there is none.
Ledgerline calls once, also then.

## Attempts that were undone
- **`pay() AND $1`.** The attempt tested parameters before the other operands. That mended a first execution, and left out payments that PostgreSQL makes and that
  had been right: in PL/pgSQL's `IF pay(1) > 0 AND flag`, and in the sixth execution of a prepared statement. PostgreSQL spares the call only while it plans for the
  parameter's value, and its estimates decide when it stops. Of eight equal executions with `false`, it paid in three.
- **An argument that a SQL function ignores.** The attempt passed a null for it if the body was one `SELECT` without `FROM` or a subquery, and the function was not
  strict, a security definer or one with settings. That mended `SELECT 1`, and left out the payment in four cases that had been right, because PostgreSQL does not
  inline them: a body with an aggregate, a body more volatile than is declared, and two in which the body reads another argument twice and PostgreSQL estimates that
  argument to be costly. To agree, the planner would need to bind the body and to have PostgreSQL's costs.

## Test
`crates/server/tests/scripts/spared_operands.sql` has the last two mends, with PostgreSQL's output, and fails without them.
`crates/server/tests/schedules/calls_after_waits.txt` has the first kind, with both systems' counts. `crates/server/tests/server/writing_calls.rs` has tests of the
second and third kinds, which are expected to fail.

## Since then
PostgreSQL's manual allows Ledgerline's answer, so what was open is now [a documented difference](../writing-calls.md#the-other-differences), and its tests assert that answer.
