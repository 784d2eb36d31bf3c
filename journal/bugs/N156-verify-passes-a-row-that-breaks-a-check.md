# N156: `verify` passes damage that it does not look at:

Found by a model reading the project's records.

## How it showed
`verify` passes damage that it does not look at: the catalog's own tree, the list of free pages, routines, and checks that are not immutable. (`docs/verify.md`)

## Cause
As above. It has not been traced further.

## Fix
In part. `verify` reports a page of a table or an index that is listed as free.

**Still open:** the catalog's tree, the pages of long values, routines, and checks that are not immutable. To test the last would fault every old row under `expires > now()`.
Testing only those that call a user's stable function would do the same whenever that function reads the clock or a table. Nothing was built for the other three.

## Test
`a_check_finds_a_page_that_is_listed_as_free` in `crates/engine/tests/engine/damage.rs`. `checks/known-bugs/N156-verify-passes-a-row-that-breaks-a-check.py` is expected to fail.
