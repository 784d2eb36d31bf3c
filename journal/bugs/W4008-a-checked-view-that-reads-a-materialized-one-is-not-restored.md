# W4008: a checked view that reads a materialized one is not restored

Found by a model testing dumps and the runbook.

## How it showed
A view `WITH CHECK OPTION` whose subquery reads a materialized view is not restored.
A dump fills materialized views last.

## Cause
`is_simple_view` in `planner/src/bind/write_view.rs` takes any error of binding for "not updatable", here that of `require_populated`.

## Fix
`is_simple_view` and `updatable_columns` bind a view as a definition that will not run, so no materialized view need have
rows.

## Test
`crates/server/tests/server/dumps.rs`: `writes_through_views_are_restored_before_triggers_and_refreshes`.
