# W8353: a type cannot change before its indexed function does

Found by a model in [a try of the fixes](../testing/rows-views-and-revocations.md).

## How it showed
`ALTER TYPE … ADD ATTRIBUTE`, followed in one transaction by `CREATE OR REPLACE FUNCTION`, fails with `0A000` if an index calls that function and its old body no longer fits. PostgreSQL takes it, and so did we before the cure for W8300.

## Cause
The index is built again at once, while the function fails.

## Fix
None. Keeping the old entries could admit duplicates, and a build that waits for the commit is a new mechanism. The error's hint says to drop the index first.

## Test
`checks/known-bugs/W8353-a-type-cannot-change-before-its-indexed-function.py`.
