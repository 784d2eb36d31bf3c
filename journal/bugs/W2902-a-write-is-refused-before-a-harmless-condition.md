# W2902: a write is refused before a harmless condition

Found by a model testing the fixes of guards and slots.

## How it showed
`WHERE pay(id) AND due < clock_timestamp() - current_setting($1)::interval` failed with `0A000`, where 0.2.0 and PostgreSQL pay. No release has it.

## Cause
The fix of Z3 took any volatile condition with a setting or a subquery for one with effects, and kept it after the call.

## Fix
`Expr::has_effects` looks for a volatile built-in that needs the transaction, in subqueries too. An advisory lock or `nextval` after a function that writes stays refused,
though 0.2.0 ran it: the function must guard the lock, and the lock must guard the write. The manual lists that form.

## Test
`guards::a_function_may_write_before_a_volatile_condition_that_has_no_effect`.
