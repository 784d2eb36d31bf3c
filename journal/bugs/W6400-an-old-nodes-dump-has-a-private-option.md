# W6400: an old node's dump has a private option

Found by a model checking the documents against the product.

## How it showed
The writer ran this release, and a replica 0.2.0. After the detach of a partition whose columns were in another order than its parent's,
`pg_dump` of the replica gave that table `WITH (detached_from='16404')`. Its `CREATE TABLE` then failed with `0A000`.

## Cause
`catalog/src/partition/former.rs` keeps a detached table's former ancestors among its options, so that 0.2.0 can read the catalog.
Only this release hides that option.

## Fix
None yet. Dump an upgraded node, or delete the option from the dump.

## Test
`checks/known-bugs/W6400-an-old-nodes-dump-has-a-private-option.py`, which is expected to fail. It needs a build of 0.2.0.
