# W4003: triggers fire in a restore with `--disable-triggers`

Found by a model testing dumps and the runbook.

## How it showed
`pg_restore --data-only --disable-triggers` fires the triggers of a table with a foreign key, so a balance of 70 is restored as 40.
It reports a `0A000` and goes on. No document lists that refusal. Children that are loaded before their parents are left out as well.

## Cause
`sql/src/ddl/table/alter.rs` refuses `AtDisableTrigAll` on a table with foreign keys, so its users' triggers stay on.

## Fix
`DISABLE TRIGGER ALL` works as in PostgreSQL. It needs a superuser if the table has keys, and lists them in
`Table::disabled_keys`, which writes to that table skip. `verify` still checks their rows, and reports a key that is left
disabled. Stopping only the users' triggers would have ignored half of the statement, and keys in a circle would not load.

## Test
`crates/server/tests/server/dumps.rs`: `a_load_with_disabled_triggers_fires_none_and_takes_keys_in_a_circle`.
