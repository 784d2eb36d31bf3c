# W6801: a loop or a handler keeps an enum's old labels

Found by a model testing the mends of grouping, enums and routines' catalogs.

## How it showed
A routine waits for a row in a `FOR`, in a `FETCH`, or in a statement whose error it catches. Meanwhile `paid` is renamed to `authorized`, and a new `paid` is added. It assigns `paid` and stores `authorized`, where PostgreSQL stores `paid`.

## Cause
In `sql/src/routine/interpreter.rs`, the steps that start or advance a loop, and fetches, do not set `may_have_waited`. `Frame::run` also drops the flag when a step fails, so a handler has the old catalog. It is what the fix of W6001 left.

## Fix
None yet. Run `PERFORM 1` before the assignment, or rename labels while no such routine runs.

## Test
`checks/known-bugs/W6801-a-loop-or-a-handler-keeps-an-enums-old-labels.py`, which is expected to fail.
