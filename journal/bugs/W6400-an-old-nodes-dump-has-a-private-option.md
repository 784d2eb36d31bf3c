# W6400: an old node's dump has a private option

Found by a model checking the documents against the product.

## How it showed
The writer ran this release, and a replica 0.2.0. After the detach of a partition whose columns were in another order than its parent's,
`pg_dump` of the replica gave that table `WITH (detached_from='16404')`. Its `CREATE TABLE` then failed with `0A000`.

## Cause
`catalog/src/partition/former.rs` keeps a detached table's former ancestors among its options, so that 0.2.0 can read the catalog.
Only this release hides that option.

## Fix
`CREATE TABLE` passes over that option, so the dump restores on this release. Nothing can change what 0.2.0 prints, so for any other server, dump an upgraded node.

## Test
`a_detached_table_as_an_earlier_release_dumps_it_restores`, in `crates/server/tests/server/earlier_rows.rs`.
