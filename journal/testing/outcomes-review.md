# A short review of the mends of commits' outcomes

One probe ran once each on the mended code, 0.2.0 and PostgreSQL 15, with psycopg, psycopg2 and asyncpg. The finds have no scripts of their own yet.

## Finds (both new since 0.2.0, both open; changes repeat, and none is lost)
- **W1800.** In a block, asyncpg's `fetchval` of `pg_replication_slot_advance` or `pg_logical_slot_get_changes` succeeds, but the move is not stored.
  Other sessions get 55006 until the block ends, and `ROLLBACK` undoes the move, against docs/replication.md. `COMMIT` stores it.
  Cause: a limit of one row gives `Tag::Suspended`, for which session/requests.rs skips `commit_slot_moves`.
- **W1801.** Outside a block, `SELECT … FROM pg_logical_slot_get_changes(…); ROLLBACK` in one string, or the same in `DO`, succeeds and leaves the changes
  in the slot. 0.2.0 and PostgreSQL consume them. docs/replication.md allows this ("once its transaction has committed").

## Verdicts
- held_replies.rs is as strict as before: two exact comparisons have FATAL 57P01 for FATAL 40001, and the checks of the data are unchanged.
- The row on errors in docs/promises.md is narrower in words, but states what 0.2.0 and PostgreSQL do: in six requests of six, both gave an error and kept
  the earlier commit. The mended code answers alike, except that a timeout in an empty loop after `COMMIT` gives 08007.

## What held
18 pipelines with `VACUUM`, `DISCARD ALL` and DDL gave PostgreSQL's codes. (`DROP INDEX CONCURRENTLY` now outlasts a later error in its pipeline; in 0.2.0 and
PostgreSQL the index stayed in `pg_class`.) 745 statements of concurrent DDL, writes and reads had no error or stale answer.

## Not tried
Failovers, stalled storage, A1, N143's delays, a rolling upgrade, and the bugs' own scripts.

## W1004
A mend of `catch` in routine/interpreter.rs is written, but not built or tested. `1 / (pg_cancel_backend(pg_backend_pid())::int - 1)` is no test of it:
the unmended code gives 57014 there too.
