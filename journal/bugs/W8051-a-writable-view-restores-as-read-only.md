# W8051: a writable view is dumped over a subquery, and restores as read-only

Found by a model testing the gate for upgrades.

## How it showed
A view takes writes, and its copy in a restored dump gets `55000`. No row is lost or wrong. There are two ways to such a view:

- Release 0.2.0 made it with a star, and its table then gained or renamed a column. This is plain use. The upgrade keeps the subquery, and a new dump shows it.
- It has a join with `USING` or `NATURAL` in a subquery, whose column is renamed, and its own table changes too.

## Cause
The catalog keeps such a view's columns with a subquery in place of its table. The view stays writable since its first text has none, but a dump has only the later text.
Until the last fix of [S3](S3-read-only-view-takes-writes.md), a restore took that form for the catalog's own.

## Fix
None yet. The changelog says to replace such views. A migration could respell those of 0.2.0 from their subqueries' lists, and `view_columns.rs` could respell a view's own table where another source needs a stand-in.

## Test
`checks/known-bugs/W8051-a-writable-view-restores-as-read-only.py` is expected to fail.
