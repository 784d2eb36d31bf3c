# W1406: a partition key that casts to a domain takes no rows

Found by a model that tested the mends of partitions.

## How it showed
Every insert gets `XX000`, if the domain's check calls a user's function.

## Cause
`key` in `ddl/partition/definition.rs` refuses only direct calls.

## Fix
None yet.

## Test
`checks/known-bugs/W1406-partition-key-cast-to-a-domain-takes-no-rows.py`, which is expected to fail.
