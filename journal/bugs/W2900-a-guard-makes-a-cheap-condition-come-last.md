# W2900: a guard makes a cheap condition come last

Found by a model testing the fixes of guards and slots.

## How it showed
`WHERE current_user <> $2 AND is_large(ref) AND method = lower($1)` failed with `22P02`, where 0.2.0 and PostgreSQL answer. And `WHERE allowed() AND ref = now()::text`
called `allowed` for every row: over 3 s for 8,000 rows, against 4 ms. No release has it.

## Cause
The fix of Z4 copies a guard into each later operand. If the guard has a call or a subquery, so has that condition then, and it got no trial in the scan.

## Fix
The copy is marked as `Kind::Guarded`, and `split_at_wait` in `plan/guards.rs` leaves it out of the trial, which cannot fail anyway. A trial that may give an index its range keeps it.

## Test
`guards::a_condition_whose_operand_has_a_guard_is_still_tried_before_any_call`.
