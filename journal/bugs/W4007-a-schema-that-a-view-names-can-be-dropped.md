# W4007: a schema that a view names can be dropped

Found by a model testing dumps and the runbook.

## How it showed
`DROP SCHEMA` succeeds though a view names the schema as a `regnamespace`, and the view then fails and does not restore.
PostgreSQL gives `2BP01`.

## Cause
`Graph::object` in `sql/src/ddl/dependency.rs` makes no edge from stored SQL to a schema.

## Fix
Stored SQL keeps the schemas of its `regnamespace` literals among its `uses`, and the graph has an edge for each. A
definition that was stored before has no such edge until it is replaced.
A `regrole` literal had the same fault, and keeps its role from being dropped in the same way.

## Test
`crates/server/tests/server/dumps.rs`: `a_schema_that_a_literal_names_is_dropped_only_with_its_dependents`.
