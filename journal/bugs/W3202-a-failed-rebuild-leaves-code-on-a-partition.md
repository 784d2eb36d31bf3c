# W3202: a failed rebuild left a role's code on a superuser's partition

Found by a model testing the mends of DDL, views and indexes.

## How it showed
A table's owner indexed it by a function, and made that fail under a superuser's `REINDEX CONCURRENTLY` of a partition. It then dropped the index and the primary key.
The rewrite ran its function as the superuser, against docs/security.md. In 0.2.0, as in PostgreSQL, `CREATE INDEX` itself did.

## Cause
The rebuild's twin counts as the partition's own index. Once the parent's had gone, its owner was no longer among the authors of the partition's rules.

## Fix
Dropping such an index takes the ownership of each partition that has a twin of it, as detaching does. The catalog does not mark twins, so an equal index that the partition's owner made counts too.

## Test
`crates/sql/tests/schedules/ledgerline_only/indexes_on_others_partitions.txt`.
