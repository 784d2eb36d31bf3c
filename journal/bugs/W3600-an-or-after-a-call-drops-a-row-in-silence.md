# W3600: an `OR` after a call drops a row in silence

Found by a model testing the last mends of SQL.

## How it showed
`WHERE allowed(id) AND (total / parts > 1 AND id = 2 OR id = 3)` succeeds without row 3, whose `parts` is 0. An `UPDATE` passes it over.
PostgreSQL and 0.2.0 give `22012`. It came with W2901's fix.

## Cause
`split` in `planner/src/plan/alternatives.rs` leaves a row to the earlier arms if their trial is true, which it also is when they fail.
But an arm tries its conditions one by one, and `id = 2` drops the row. So no arm has it.

## Fix
An arm leaves a row to an earlier one only if that one's own trials pass it.

## Test
`guards::a_row_that_fails_one_arm_of_a_guarded_or_is_not_passed_over`.
