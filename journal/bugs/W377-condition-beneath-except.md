# W377: a condition on an `EXCEPT` brought back a row that was cancelled

## How it showed
With `1.0` booked and `1.00` settled, `TABLE booked EXCEPT TABLE settled` was empty, but with `WHERE amount::text LIKE '%.0'` around it, it gave `1.0`.
So it was with `1 day` and `24 hours` under `extract(day FROM …)`.

## Cause
`EXCEPT` is a grouping of both sides, and the planner moves a condition on the keys beneath a grouping. One that tells equal values apart then
kept the left row and dropped the right one.

## Fix
If a column's equal values may differ, the `EXCEPT` is put under the barrier that `security_barrier` views have. Only plain comparisons pass it, and those
cannot tell such values apart. PostgreSQL moves no condition into an `EXCEPT`. It does move them into `GROUP BY`, `UNION` and `INTERSECT`, so those stay as they were.

## Cost
Any other condition on such an `EXCEPT` is tested after it, and no longer narrows the scans of its sides.

## Test
The third part of `crates/server/tests/scripts/two_types.sql`, whose answers were recorded from PostgreSQL.
