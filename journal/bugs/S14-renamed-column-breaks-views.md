# S14: renaming a table's column makes working views fail with `42501` or `55000`

Found by a model testing the newer SQL features.

## How it showed
**Promise:** the SQL promise. **Needs:** plain use.
**Shows:** after `RENAME COLUMN`, a role with `SELECT (id, a)` can no longer read a `security_invoker` view of just those columns, and a view that shows `to_jsonb(t)` takes no writes. Both go on working in PostgreSQL (2 of 2). **Control:** no rename.

## Cause
crates/sql/src/ddl/view/mod.rs, `follow_changes`, replaces the table by a subquery that reads all its columns, and passes the row on as `COALESCE(t.*)`, which `only_renames` rejects.

## Fix
Where a change would have needed a subquery, the view's column references are written anew (ddl/definition/view_columns.rs), and the text is kept if it binds to the same
columns. The subquery remains for what no text can say, such as a renamed column in `USING`, and now reads only the columns that the view may read.
[The catalog still holds text](../definitions-stay-text.md).

## Test
`crates/sql/tests/schedules/views_over_changed_columns.txt`.
