# W4005: PostgreSQL refuses the dump of some views

Found by a model testing dumps and the runbook.

## How it showed
PostgreSQL refuses the dump of a view over `pg_stat_statements`, and of one that groups by a primary key and has a `COLLATE "C"` column.
It accepts both views, and restores its own dump of them.

## Cause
The first view is in `pg_catalog` here (`AVAILABLE` in `sql/src/ddl/extension.rs`), so it is dumped without a schema. For the second, `attributes` in `sql/src/pg_catalog/classes.rs` shows no collation for a derived column, so the dump's stand-in view cannot be replaced.

## Fix
None yet. Create those views on PostgreSQL yourself.

## Test
`checks/known-bugs/W4005-postgresql-refuses-the-dump-of-some-views.py`.
