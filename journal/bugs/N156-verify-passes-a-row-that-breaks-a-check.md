# N156: `verify` passes damage that it does not look at:

Found by a model reading the project's records.

## How it showed
`verify` passes damage that it does not look at: the catalog's own tree, the list of free pages, routines, and checks that are not immutable. (`docs/verify.md`)

## Cause
As above. It has not been traced further.

## Fix
None yet.

## Test
`checks/known-bugs/N156-verify-passes-a-row-that-breaks-a-check.py`, which is expected to fail.
