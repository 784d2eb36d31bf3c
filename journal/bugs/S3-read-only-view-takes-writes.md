# S3: a view over a subquery, which is read-only in PostgreSQL, takes writes

Found by a model testing the newer SQL features.

## How it showed
**Promise:** the SQL promise. The manual's `CREATE VIEW` demands one table or updatable view in `FROM`. **Needs:** plain use.
**Shows:** `CREATE VIEW v AS SELECT * FROM (SELECT * FROM t) s; DELETE FROM v`. Expected `55000`; the table is emptied (2 of 2). `information_schema.views` calls it updatable. **Control:** `OFFSET 0` in the subquery.

## Cause
crates/planner/src/bind/write_view.rs, `enter_view` and `only_renames`, cannot tell a user's subquery from one that the catalog wrote.

## Fix
The query as it was first defined decides. At first a subquery that only lists columns of a table still took writes, since 0.2.0 dumps a writable
view in that form once its table has gained a column. That exception is gone, so such a dump restores as read-only, as it does in PostgreSQL, or fails under `CHECK OPTION`.
A new dump has the form only where a view could not be respelled (`ddl/definition/view_columns.rs`). The catalog's own alias `view(…)`, with a list of names, is still looked through.

Telling the two apart by the table's qualified name, or by the settings of a restore, was weighed and not built. The same query would then be writable or not by how it was entered.

## Test
The end of `crates/sql/tests/scripts/writable_views.sql`.
