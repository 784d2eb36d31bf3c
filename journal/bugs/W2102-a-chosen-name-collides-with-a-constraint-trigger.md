# W2102: a generated name can be a constraint trigger's

Found by a model that tested the mends of the retests.

## How it showed
An unnamed `ADD CHECK` then gets `42710`. It came with W1310's fix.

## Cause
The choice of a name does not look at constraint triggers.

## Fix
None yet.

## Test
`checks/known-bugs/W2102-a-chosen-name-collides-with-a-constraint-trigger.py`, which is expected to fail.
