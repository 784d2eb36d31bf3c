# W6605: `--finish` cannot be repeated on a source with many tables

Found by a model testing the mends of imports.

## How it showed
With 7,000 tables and PostgreSQL 15's defaults, the printed statement opened the source and left all 7,000 triggers: `out of shared memory`.
With 400 tables and smaller limits, an interrupted `--finish` left them too. The next one closed the source for a minute, and failed with "the last changes took too long".

## Cause
N130's fix, in `import/guard.rs`, takes one lock for each table to make the triggers, and two to drop them. `install` begins by dropping any that are left, and its `53200` is retried until the pause's limit.

## Fix
The command makes and drops each trigger in a transaction of its own (`one_by_one` in `import/guard.rs`), and drops them only once the source is open.
The printed statement is one transaction, so with so many tables it still opens the source, warns, and leaves the triggers. They stop no write, and a later pause replaces them.

## Test
`finish_drops_more_triggers_than_the_source_has_locks`, in `crates/ledgerline/tests/cluster/replication/import_finish.rs`.
