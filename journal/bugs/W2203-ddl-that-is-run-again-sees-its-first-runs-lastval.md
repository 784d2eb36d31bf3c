# W2203: a repeated statement stores its first run's `lastval`

Found by a model that tested the mends of commits' outcomes under faults.

## How it showed
A `CREATE TABLE AS` that DDL had overtaken stored 502 in place of 1. So does 0.2.0.

## Cause
It is run again unseen, with the values that its first run drew.

## Fix
None yet.

## Test
`checks/known-bugs/W2203-ddl-that-is-run-again-sees-its-first-runs-lastval.py`, which is expected to fail.
