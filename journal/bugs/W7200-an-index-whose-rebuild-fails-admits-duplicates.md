# W7200: an index whose rebuild fails admits duplicates

Found by a model testing the mends of outdated indexes and shown sequences.

## How it showed
After an upgrade from 0.2.0, a search missed its row and a unique index admitted a duplicate. The index was outdated, and the writer could not compute it: a superuser's table needed the `search_path` of a database that another role owns. The same came of an owner who may not execute the function, and of one row that the mended `make_timestamptz` refuses.

## Cause
`IndexUpkeep::step` in `sql/src/ddl/upgrades/outdated_indexes.rs` clears an index after any error but a duplicate. Before the fix of W6500 the table was closed instead.

## Fix
After any lasting error the index is marked as failed. No query reads it, and if it is unique its table takes only `DELETE`, until `REINDEX` or `DROP INDEX` ([the gate](../upgrade-gate.md)).
So a sound index whose function needs a session's own setting closes its table again, as in W6500. The writer cannot tell it from a stale one.

## Test
`nor_does_one_that_the_writer_cannot_compute` in `crates/server/tests/server/earlier_indexes.rs`.
