# S9: once its table gains a column, a writable view's dump is refused by PostgreSQL, or restores as read-only

Found by a model testing the newer SQL features.

## How it showed
**Promise:** docs/sql-differences.md: views "are shown as written… Either form means the same". docs/known-issues.md has only the grouped case. **Needs:** plain use.
**Shows:** make `SELECT * FROM t` views with and without `CHECK OPTION`, add a column to `t`, and restore `pg_dump`'s output in PostgreSQL. One view is missing, and the other gives `55000` to a write (2 of 2). A view with a list of column names beside `*` or `ORDER BY` needs no change of its table for this. **Control:** no new column.

## Cause
crates/sql/src/ddl/view/mod.rs, `follow_changes` and `with_names`, put subqueries in the stored text.

## Fix
A star is written out when its table gains or renames a column, as for [S14](S14-renamed-column-breaks-views.md). A list of names becomes the outputs' own names, with stars
written out and sort keys given by position. A view that 0.2.0 has already put over a subquery stays so until it is replaced.

## Test
`crates/sql/tests/schedules/views_over_changed_columns.txt`.
