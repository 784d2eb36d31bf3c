# W5202: a commit that fits in free pages is refused

Found by a model testing the mends of emptied stores, growth and SQL.

## How it showed
With the store down and groups of 2 MB, a load of 28 MB got 53000 just after a `TRUNCATE` of 30 MB. It succeeded before large commits waited for their groups (U59).

## Cause
`await_groups` in `engine/src/transaction/large.rs` asks for groups for all of a commit's bytes, and does not count free pages.

## Fix
None yet. Load in parts, or bring the store back.

## Test
`checks/known-bugs/W5202-a-commit-that-fits-in-free-pages-is-refused.py`, which is expected to fail.
