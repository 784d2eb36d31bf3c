# W2101: a parent's owner cannot index another role's partition

Found by a model that tested the mends of the retests.

## How it showed
An index on the owner's own function gets `42501` if a superuser made a partition. PostgreSQL and 0.2.0 accept it.

## Cause
Y1's fix refuses it on purpose, as the build would run that function with the other role's rights.

## Fix
The refusal is gone. The build already runs as the weakest author of the partition's rules, and the parent's owner is one of those as soon as the parent has the index.
Detaching the partition, after which the function would run as its owner, is still refused.

## Test
`crates/sql/tests/schedules/ledgerline_only/indexes_on_others_partitions.txt`.
