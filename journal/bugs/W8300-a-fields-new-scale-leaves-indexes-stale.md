# W8300: a field's new scale leaves indexes stale

Found by a model reviewing the open wrong answers.

## How it showed
After `ALTER TYPE amount ALTER ATTRIBUTE value TYPE numeric(12, 3)`, an index on `(euros(fare)).value` missed rows and admitted a duplicate. Pruning missed a row, and a row broke its check.

## Cause
Only tables that store a row type were looked at, and not those whose expressions pass through it.

## Fix
`sql/src/ddl/types/stored_results.rs` builds such indexes again, tests such checks, and refuses the rest. [The decision](../rows-views-and-revocations.md) has the options.

## Test
`crates/server/tests/server/changed_fields.rs`.
