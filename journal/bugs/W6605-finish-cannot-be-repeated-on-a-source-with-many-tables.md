# W6605: `--finish` cannot be repeated on a source with many tables

Found by a model testing the mends of imports.

## How it showed
With 7,000 tables and PostgreSQL 15's defaults, the printed statement opened the source and left all 7,000 triggers: `out of shared memory`.
With 400 tables and smaller limits, an interrupted `--finish` left them too. The next one closed the source for a minute, and failed with "the last changes took too long".

## Cause
N130's fix, in `import/guard.rs`, takes one lock for each table to make the triggers, and two to drop them. `install` begins by dropping any that are left, and its `53200` is retried until the pause's limit.

## Fix
None yet. Drop the triggers table by table, or raise `max_locks_per_transaction`.

## Test
`checks/known-bugs/W6605-finish-cannot-be-repeated-on-a-source-with-many-tables.py`, which is expected to fail.
