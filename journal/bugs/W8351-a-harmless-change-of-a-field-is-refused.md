# W8351: a harmless change of a field was refused

Found by a model in [a try of the fixes](../testing/rows-views-and-revocations.md).

## How it showed
Widening any column of a table failed with `0A000` if a generated column or a stored domain's check reached that table, even by another field or by a `regclass` literal. It was never released.

## Cause
The cure for W8300 refused these two without looking at their rows.

## Fix
Their rows are tested, as those under a table's check are.

## Test
`a_change_that_leaves_every_stored_result_true_is_accepted`.
