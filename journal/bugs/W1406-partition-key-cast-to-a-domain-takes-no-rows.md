# W1406: a partition key that casts to a domain takes no rows

Found by a model that tested the mends of partitions.

## How it showed
Every insert gets `XX000`, if the domain's check calls a user's function.

## Cause
`key` in `ddl/table/partition/definition.rs` refuses only direct calls.

## Fix
The test looks at the bound key, so the table is refused with `0A000`, as for a direct call. So is an `ALTER DOMAIN` that would add such a check later.

## Test
`crates/sql/tests/schedules/domains_in_partition_keys.txt`.
