# W705: conditions are not ordered by cost

## How it showed
`SELECT FROM t WHERE pay(id) > 0 AND is_due(id)` pays every row. PostgreSQL 15 pays only the rows that are due, if `is_due` is a simple SQL function.

## Cause
PostgreSQL sorts a filter's terms by their estimated cost, after it has inlined such functions. Ledgerline tests first the terms without a user's function or a
subquery, and the rest as they are written.

## Attempt
The attempt tested every volatile term last. That mended this form, and broke three that were right: a guard that is a PL/pgSQL function, a correlated
subquery, and `IN (SELECT …)`. PostgreSQL tests each of those after the call, so payments that it makes were left out. The attempt was undone.
To agree in all four, the planner would need PostgreSQL's inlining and its estimates.

## Other choices that PostgreSQL makes by cost
It may make a lateral call before an `EXISTS`, which Ledgerline tests first (see W701). It may compute all of a view's writing outputs for a join, where Ledgerline
filters the view by a single outer row. And it may stop early where Ledgerline reads every row: over 10,000 rows, `SELECT min(id) … WHERE pay(id) > 0` made one call
there, and `FROM due, pay(id) WHERE EXISTS (…) ORDER BY id LIMIT 2` made two, with no index for the `EXISTS`. Each made 10,000 here, also before W700.

## Why these counts have no single right value
PostgreSQL 15 gives the same rows with another count of calls when its plan changes. These are the counts for the statements of the tests:

| Statement | PostgreSQL | PostgreSQL without index scans | Ledgerline |
|---|---|---|---|
| `SELECT min(id) FROM t WHERE pay(id) > 0`, 3 rows | 1 | 3 | 3 |
| `FROM t, pay(id) WHERE EXISTS (…) ORDER BY id LIMIT 2`, 100 rows | 2 | 100 | 100 |
| `FROM mark, t, pay(t.id) WHERE t.id < mark.id AND pay(t.id) > 0`, 1,000 rows | 4 | 1,002 | 1,002 |

The middle column is with `enable_indexscan` off, and for the last row `enable_bitmapscan` too. So each of Ledgerline's counts is one that PostgreSQL also gives,
and to agree with its default would take its choice of plans. No change to the planner was built for these. The last row gave 4 before W701, and is a cost of that fix.

## Test
`a_cheaper_condition_is_tested_before_the_call`, `a_lateral_call_can_come_before_an_exists`, `min_stops_at_the_first_row_of_an_index`,
`a_limit_stops_a_lateral_call_beside_an_exists` and `a_range_from_another_table_limits_a_volatile_guard` in `crates/server/tests/server/writing_calls.rs` are expected to fail.
[W700](W700-a-guard-that-reads-no-row-came-after-the-call.md) and [W701](W701-a-lateral-call-came-before-its-guard.md) name the tests of what their fixes left or brought.

## Since then
One rule now covers [every function that writes](../writing-calls.md), and the tests named here were replaced. How often a sequence is drawn from is a documented difference.
