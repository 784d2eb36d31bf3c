# W656: a volatile subquery inside `EXISTS` runs for each outer row (open)

## How it showed
`WHERE EXISTS (SELECT FROM (SELECT nextval('s') AS id FROM generate_series(1, 1)) d WHERE d.id = t.id)` matched five rows of five. PostgreSQL 15 matched one.

## Cause
PostgreSQL makes a join of an `EXISTS` unless its own `WHERE` is volatile. Here a volatile call anywhere in it keeps it a subquery. The fix of W650 stores only what has a `LIMIT`.

## What is left to try
No fix was built. Storing every such subquery would replace an index look-up by a pass over all of its rows, for each outer row. Making a join of it, in `bind/subquery.rs`,
would avoid that, but would leave an `EXISTS` under an `OR` as it is.

## Test
`a_volatile_subquery_inside_exists_runs_once`, in `crates/server/tests/server/volatile_calls.rs`, is expected to fail.
