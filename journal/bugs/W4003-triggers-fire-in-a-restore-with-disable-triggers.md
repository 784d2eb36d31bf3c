# W4003: triggers fire in a restore with `--disable-triggers`

Found by a model testing dumps and the runbook.

## How it showed
`pg_restore --data-only --disable-triggers` fires the triggers of a table with a foreign key, so a balance of 70 is restored as 40.
It reports a `0A000` and goes on. No document lists that refusal. Children that are loaded before their parents are left out as well.

## Cause
`sql/src/ddl/alter.rs` refuses `AtDisableTrigAll` on a table with foreign keys, so its users' triggers stay on.

## Fix
None yet. Restore schema and data together, or first run `DISABLE TRIGGER USER`. Use `--exit-on-error`.

## Test
`checks/known-bugs/W4003-triggers-fire-in-a-restore-with-disable-triggers.py`.
