# Z1: a JSON patch erased nested fields

Found by a model comparing the planner and values with PostgreSQL 15.

## How it showed
`jsonb_populate_record(ride, '{"fare": {"amount": 12}}')` gave the fare a null currency, and an `UPDATE` stored that.

## Cause
The base row gave only top-level fields their values. A nested record was filled over null.

## Fix
Each field's base is passed down. An array's items get none, as in PostgreSQL. Beside it, an empty JSON object passed for an empty array, since both are written `{}`. That is `22P02` now.

## Test
`crates/sql/tests/scripts/nested_values.sql` has PostgreSQL 15's output, which the old code does not give.
