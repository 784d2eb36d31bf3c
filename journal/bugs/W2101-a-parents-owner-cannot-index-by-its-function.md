# W2101: a parent's owner cannot index another role's partition

Found by a model that tested the mends of the retests.

## How it showed
An index on the owner's own function gets `42501` if a superuser made a partition. PostgreSQL and 0.2.0 accept it.

## Cause
Y1's fix refuses it on purpose, as the build would run that function with the other role's rights.

## Fix
None yet.

## Test
`checks/known-bugs/W2101-a-parents-owner-cannot-index-by-its-function.py`, which is expected to fail.
