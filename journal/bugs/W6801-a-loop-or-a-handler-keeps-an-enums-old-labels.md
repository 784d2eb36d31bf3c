# W6801: a loop or a handler keeps an enum's old labels

Found by a model testing the mends of grouping, enums and routines' catalogs.

## How it showed
A routine waits for a row in a `FOR`, in a `FETCH`, or in a statement whose error it catches. Meanwhile `paid` is renamed to `authorized`, and a new `paid` is added. It assigns `paid` and stores `authorized`, where PostgreSQL stores `paid`.

## Cause
In `sql/src/routine/interpreter.rs`, the steps that start or advance a loop, and fetches, did not set `may_have_waited`. `Frame::run` also dropped the flag when a step failed, so a handler had the old catalog. It is what the fix of W6001 left.

## Fix
Those steps and `RETURN QUERY` set the flag. It is now tested before the next step, which may be the first of a handler.

## Test
The last three schedules of `crates/sql/tests/schedules/newer_labels.txt`.
