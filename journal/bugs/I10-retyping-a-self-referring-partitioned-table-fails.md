# I10: retyping both ends of a partitioned table's key to itself fails with a false 23503 or 42804

Found by a model testing partitions.

## How it showed
**Promise:** docs/partitions.md: "foreign keys in both directions"; docs/sql.md: PostgreSQL's answer or `0A000`. **Needs:** an operator's step.
**Shows:** `ALTER id TYPE bigint USING id + 100, ALTER refunds TYPE bigint USING refunds + 100` gets `23503` (2 of 2). Changing both to `text` gets `42804` (2 of 2). **Control:** a table without partitions.

## Cause
`crates/sql/src/ddl/table/retype.rs`, `recheck_foreign_keys`, runs after each partition, before the others and the parent have changed.

## Fix
`set_types` changes the whole tree of partitions first, and tests the foreign keys afterwards.

## Test
`crates/sql/tests/schedules/retyping.txt`.
