# S3: a view over a subquery, which is read-only in PostgreSQL, takes writes

Found by a model testing the newer SQL features.

## How it showed
**Promise:** the SQL promise. The manual's `CREATE VIEW` demands one table or updatable view in `FROM`. **Needs:** plain use.
**Shows:** `CREATE VIEW v AS SELECT * FROM (SELECT * FROM t) s; DELETE FROM v`. Expected `55000`; the table is emptied (2 of 2). `information_schema.views` calls it updatable. **Control:** `OFFSET 0` in the subquery.

## Cause
crates/planner/src/bind/write_view.rs, `enter_view` and `only_renames`, cannot tell a user's subquery from one that the catalog wrote.

## Fix
The query as it was first defined now decides. In part: a subquery that only lists columns of a table still takes writes. 0.2.0 dumps a writable
view in just that form once its table has gained a column, so refusing it would make those dumps restore as read-only, or fail under `CHECK OPTION`. The same goes for the alias `view(…)`.

Telling the two apart by the table's qualified name, or by the settings of a restore, was weighed and not built. The same query would then be writable or not by how it was entered.

## Test
The end of `crates/sql/tests/scripts/writable_views.sql`. `checks/known-bugs/S3-read-only-view-takes-writes.py` shows the rest, and is expected to fail.
