# W4012: a clean restore doubles a template's rows

Found by a model testing dumps and the runbook.

## How it showed
Restoring `pg_dump --clean --create` over a template database doubles the rows of its tables that have no key.
`psql` reports a `0A000` and goes on.

## Cause
The dump begins with `UPDATE pg_catalog.pg_database SET datistemplate = false`. Every update of a system table is refused, so the `DROP DATABASE` fails.

## Fix
None yet. First run `ALTER DATABASE … IS_TEMPLATE false`.

## Test
`checks/known-bugs/W4012-a-clean-restore-doubles-a-templates-rows.py`.
