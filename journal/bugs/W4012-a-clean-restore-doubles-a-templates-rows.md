# W4012: a clean restore doubles a template's rows

Found by a model testing dumps and the runbook.

## How it showed
Restoring `pg_dump --clean --create` over a template database doubles the rows of its tables that have no key.
`psql` reports a `0A000` and goes on.

## Cause
The dump begins with `UPDATE pg_catalog.pg_database SET datistemplate = false`. Every update of a system table is refused, so the `DROP DATABASE` fails.

## Fix
`ddl/database/template_update.rs` runs that one form of `UPDATE` as DDL, for a superuser. It counts no row if there is no
such database. Every other write to a system table is still refused.

## Test
`crates/server/tests/server/dumps.rs`: `a_clean_restore_replaces_a_template`.
