# A batch job that is cancelled after it has committed changes is in neither the log nor `pg_stat_statements`, so its time cannot be found

Found by a model that built an application as a new user.

## How it showed
- **Kind:** promise.
- **Promise:** `docs/operate/backup.md`, "Undoing a mistake": the log has `started` for changes of 1,000 rows or more, and `pg_stat_statements` has `last_call`. `docs/operate/monitoring.md` adds "even through routines".
- **Needs:** a procedure or `DO` block that commits in batches, and is then cancelled or fails. Cancelling is what an operator does on seeing the mistake.
  12,000 rows stayed changed. The log has only the failure, with no `started`, and `last_call` is missing or is that of an earlier, good run.
  Rows that a deferred trigger changes at an implicit commit leave no line either.
- **Shown:** 3 of 3.
- **Control:** the same call, run to its end, is in both places.
- **Cause:** `after_run` in `crates/sql/src/monitor/tally.rs` counts and logs only a statement that has succeeded, whatever it has committed.

## Status
Open, with no attempt at a fix. [Its script](../../checks/known-bugs/W12101-a-cancelled-batch-leaves-no-time-to-restore-to.py) is expected to fail.
