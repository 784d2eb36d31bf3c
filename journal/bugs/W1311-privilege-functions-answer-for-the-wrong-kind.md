# W1311: privilege functions answer for the wrong kind

Found by a model testing types and definitions.

## How it showed
`has_sequence_privilege` is true for a table. `has_table_privilege` is null for an index, and false for `execute`.

## Cause
`holds` and `has_any` in `pg_catalog/rights.rs` tell neither kinds of relation nor their privileges apart.

## Fix
Each function names the privileges of its kind of object. `has_sequence_privilege` refuses other relations, and an index has its table's owner and no grants.

## Test
`crates/sql/tests/scripts/described_objects.sql`.
