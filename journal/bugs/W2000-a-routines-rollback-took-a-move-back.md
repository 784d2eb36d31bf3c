# W2000: a routine's rollback took a slot's move back

Found by a model that tested the mends of commits' outcomes.

## How it showed
A procedure skipped a bad first change by `ROLLBACK`, or in an exception block, and stored the rest. Each call stored them again. It came with A2's fix, and was in no release.

## Cause
Every rollback forgot the pending move, though a routine's cursors and variables outlive its own.

## Fix
A routine's rollback keeps the move, as in PostgreSQL and 0.2.0. An error that reaches the client still forgets it. One case of A2's test had demanded that a handled error forget it, and now demands the opposite.

## Test
`a_routine_that_succeeds_has_consumed_what_it_read_before_its_own_rollback`.
