# W14204: after a move back, a forced region repeats its rival's ids

## How it showed
A model testing the fixes of regions moved from west to east and back, forced east, and then forced west. West began a million ids below east's lost payment, and then gave out the same id. It is a regression of [W11205](W11205-a-forced-resumption-repeats-the-lost-regions-ids.md)'s second fix.

## Cause
Each region skipped by the most margins and the earliest time in the archives that it knew. East counted from the first move, whose takeover it had renewed, and west from the second. Both counted three margins.

## Fix
None yet.

## Test
`checks/known-bugs/W14204-after-a-move-back-a-forced-region-repeats-its-rivals-ids.py`, which is expected to fail.
