# W1311: privilege functions answer for the wrong kind

Found by a model testing types and definitions.

## How it showed
`has_sequence_privilege` is true for a table. `has_table_privilege` is null for an index, and false for `execute`.

## Cause
`holds` and `has_any` in `pg_catalog/rights.rs` tell neither kinds of relation nor their privileges apart.

## Fix
None yet.

## Test
`checks/known-bugs/W1311-privilege-functions-answer-for-the-wrong-kind.py`, which is expected to fail.
