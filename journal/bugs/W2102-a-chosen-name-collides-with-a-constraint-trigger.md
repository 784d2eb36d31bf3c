# W2102: a generated name can be a constraint trigger's

Found by a model that tested the mends of the retests.

## How it showed
An unnamed `ADD CHECK` then gets `42710`. It came with W1310's fix.

## Cause
The choice of a name does not look at constraint triggers.

## Fix
The choice of a name, the name of a partition's copy of a foreign key, and the test for repeated names use one list, which has the constraint triggers.

## Test
`crates/sql/tests/schedules/chosen_names.txt`.
