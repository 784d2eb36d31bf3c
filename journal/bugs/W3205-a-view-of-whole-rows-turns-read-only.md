# W3205: a view of whole rows turns read-only

Found by a model testing the mends of DDL, views and indexes.

## How it showed
A view with `to_json(t)` takes no more writes (`55000`) once a column of `t` is renamed to `t`. It does in PostgreSQL. 0.2.0 has it too.

## Cause
From reading: ddl/definition/view_columns.rs does not spell the whole row as `t.*`, so the view still gets the subquery of S14.

## Fix
A whole row whose name a column has taken is respelled as `t.*`.

## Test
`crates/sql/tests/scripts/accepted_definitions.sql`.
