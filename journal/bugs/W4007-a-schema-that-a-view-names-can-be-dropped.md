# W4007: a schema that a view names can be dropped

Found by a model testing dumps and the runbook.

## How it showed
`DROP SCHEMA` succeeds though a view names the schema as a `regnamespace`, and the view then fails and does not restore.
PostgreSQL gives `2BP01`.

## Cause
`Graph::object` in `sql/src/ddl/dependency.rs` makes no edge from stored SQL to a schema.

## Fix
None yet. Use `to_regnamespace`.

## Test
`checks/known-bugs/W4007-a-schema-that-a-view-names-can-be-dropped.py`.
