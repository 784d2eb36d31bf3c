# W2800: `ALTER TYPE` retyped only the first of several fields

Found by a model reading the code of `ALTER TABLE`.

## How it showed
`ALTER ATTRIBUTE a TYPE text, ALTER ATTRIBUTE b TYPE text` succeeded, and `b` kept its type.

## Cause
Changes of type are applied together, and the code for a composite type took only the first of them.

## Fix
Only a table's are applied together. A type's are applied one by one.

## Test
`crates/sql/tests/schedules/retyping.txt`.
