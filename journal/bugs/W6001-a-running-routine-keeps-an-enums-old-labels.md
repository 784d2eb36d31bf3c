# W6001: a running routine keeps an enum's old labels

Found by a model testing the core.

## How it showed
**Promise:** an answer that PostgreSQL's manual allows, or `0A000`. **Needs:** plain use, in a narrow window.
**Shows:** a routine waits for an advisory lock. Meanwhile `paid` is renamed to `authorized`, and a new `paid` is added. The routine then runs `state := 'paid'` and stores `authorized`, where PostgreSQL stores `paid`.
After only an `ADD VALUE`, assigning the new label gets `22P02`. 0.2.0 does the same. **Control:** the routine reads a table after the wait. A `COMMIT` there helps too.

## Cause
`evaluate`, in `crates/sql/src/routine/interpreter.rs`, runs a scalar expression with the catalog from before the routine's last query. The conversion to the enum uses that catalog's labels.
`ALTER TYPE` waits only for the writers of the enum's tables, and the routine is not yet one.

## Fix
After a step that ran a statement or a volatile call, the routine takes the newest catalog, if there is one. That costs a comparison of two versions.
It does not go by waits for locks, since a routine may also sleep and poll.

## Test
`a-routine-that-waited-for-a-migration-uses-its-labels` in `crates/sql/tests/schedules/newer_labels.txt`.
