# S9: once its table gains a column, a writable view's dump is refused by PostgreSQL, or restores as read-only

Found by a model testing the newer SQL features.

## How it showed
**Promise:** docs/sql-differences.md: views "are shown as written… Either form means the same". docs/known-issues.md has only the grouped case. **Needs:** plain use.
**Shows:** make `SELECT * FROM t` views with and without `CHECK OPTION`, add a column to `t`, and restore `pg_dump`'s output in PostgreSQL. One view is missing, and the other gives `55000` to a write (2 of 2). A view with a list of column names beside `*` or `ORDER BY` needs no change of its table for this. **Control:** no new column.

## Cause
crates/sql/src/ddl/view.rs, `follow_changes` and `with_names`, put subqueries in the stored text.

## Fix
None yet.

## Test
`checks/known-bugs/S9-dump-of-a-writable-view-does-not-restore.py`, which is expected to fail.
