# W2003: a timeout that was put off fails the next statement

Found by a model that tested the mends of commits' outcomes.

## How it showed
It fires while a pipeline is idle. It came with A4's fix.

## Cause
`raise_overdue` does not ask whether the timeout's statement has ended.

## Fix
When a statement succeeds, a timeout that was put off loses its due time, and one that was raised too late to be noticed is put off again. It can then stop only the commit of that statement's own work.

## Test
`the_timeout_of_a_routine_that_has_succeeded_strikes_nothing_later`.
