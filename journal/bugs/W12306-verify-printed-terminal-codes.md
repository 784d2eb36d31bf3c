# `verify` printed a user's line ends and terminal codes

Found by a model testing the guards against bad input.

## How it showed
A row's key cleared the operator's terminal, and printed a line that said that there were no problems.

## Cause
Names, keys and details were printed as they came.

## Fix
Each line passes `printable`, which spells control characters out.

## Test
`a_replica_checks_tables_that_are_being_changed_and_names_a_bad_row`. It fails with the program of 0.3.0.
