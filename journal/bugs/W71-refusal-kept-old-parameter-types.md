# W71: a refusal left a prepared statement with its old parameter types

## How it showed
A client closed a named statement and prepared the same text with other parameter types, in a request that was refused. Its next Bind
found the old statement, which read the values as the old types: a `bigint` was rounded to a `real`.

## Cause
The fix of T1 drops the statement that a skipped Parse would have replaced, unless the texts are equal. It did not look at the types.

## Fix
The old statement stays only if it also has no parameters.

## Cost
After a refusal, a client that relies on such a statement gets `26000` and must prepare it again.

## Test
`a_refusal_does_not_leave_a_statement_whose_successor_has_other_parameter_types` in `crates/server/tests/server/refusals.rs`.
