# W4005: PostgreSQL refuses the dump of some views

Found by a model testing dumps and the runbook.

## How it showed
PostgreSQL refuses the dump of a view over `pg_stat_statements`, and of one that groups by a primary key and has a `COLLATE "C"` column.
It accepts both views, and restores its own dump of them.

## Cause
The first view is in `pg_catalog` here (`AVAILABLE` in `sql/src/ddl/extension.rs`), so it is dumped without a schema. For the second, `attributes` in `sql/src/pg_catalog/classes.rs` shows no collation for a derived column, so the dump's stand-in view cannot be replaced.

## Fix
With the extension installed, its views also answer to names in its schema, and definitions are shown with those where the
path lacks that schema. `planner/src/bind/collations.rs` derives the collations of a view's columns by PostgreSQL's rules
when the view is defined. An older view gets them from `CREATE OR REPLACE VIEW`.

## Test
`crates/server/tests/server/dumps.rs`: `an_extensions_view_is_dumped_in_the_extensions_schema`. `crates/sql/tests/scripts/view_collations.sql`.
