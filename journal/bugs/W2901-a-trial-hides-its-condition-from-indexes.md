# W2901: a trial hides its condition from indexes

Found by a model testing the fixes of guards and slots.

## How it showed
After a volatile function or a view's computed column, an `OR` of indexed conditions read the whole table, and a partial index went unused. A correlated look-up
took 2.7 s, against 7 ms on 0.2.0. No release has it.

## Cause
The fix of Z3 plans a trial in the place of such a condition, and only ranges and GIN looked inside one.

## Fix
So do now the split of an `OR`, whose parts are trials, the proof of a partial index, the change of an outer join to an inner one, and the estimates.

## Test
`guards::a_guarded_condition_still_uses_a_partial_index_and_one_for_each_arm`.
