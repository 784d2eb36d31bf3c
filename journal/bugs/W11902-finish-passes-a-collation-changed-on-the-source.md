# `import --finish` passes a column whose collation was changed on the source alone

Found by a model testing imports and change streams.

## How it showed
- **Promise:** it stops if a column "was changed or dropped on the source alone", and a collation that Ledgerline lacks is refused until it is accepted.
- **Needs:** `ALTER COLUMN … TYPE text COLLATE …` on the source while the import follows.
- **Seen:** step 3 and `--finish` passed. A unique index on `lower(email)` then admitted an address that the source had refused with `23505`.
- **Control:** the same migration before the import is refused.
- **Cause:** a column's digest in `texts::digests` lacks `attcollation`, and `locale::problems` reads only the database's locale.

## Fix
A column's whole catalog row is compared, with its collation by name, as part of [the comparison of everything](../import-compares-everything.md).

## Test
`a_change_to_either_side_is_named_until_the_other_has_it_too` in `crates/ledgerline/tests/cluster/replication/import_definitions.rs`.
The finder's script, which was on record as failing, passed after the fix. The Rust test was written afterwards, and was not run on the old code.
