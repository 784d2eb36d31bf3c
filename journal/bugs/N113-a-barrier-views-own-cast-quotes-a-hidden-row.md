# N113: Row security and column privileges shipped after a partial review

Found by a model reading the project's records.

## How it showed
Row security and column privileges shipped after a partial review. Sizes, page counts and `pg_stat_…` are admitted to tell of hidden rows, and a `security_barrier` view leaks through its own failing casts.
Recorded: the note on the release; `docs/security.md`.

## Cause
As above. It has not been traced further.

## Fix
None yet.

## Test
`checks/known-bugs/N113-a-barrier-views-own-cast-quotes-a-hidden-row.py`, which is expected to fail.
