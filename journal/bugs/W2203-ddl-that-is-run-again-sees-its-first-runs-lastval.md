# W2203: a repeated statement stores its first run's `lastval`

Found by a model that tested the mends of commits' outcomes under faults.

## How it showed
A `CREATE TABLE AS` that DDL had overtaken stored 502 in place of 1. So does 0.2.0.

## Cause
It is run again unseen, with the values that its first run drew.

## Fix
A statement that is run again gets back what `currval` and `lastval` gave at its start. The kin is `setval`, which nothing can undo: a statement that has called it gets `40001` and is not run again.

## Test
`a_statement_that_is_run_again_finds_the_sequence_values_that_it_began_with`.
