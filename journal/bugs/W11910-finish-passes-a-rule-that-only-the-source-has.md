# `import --finish` passes a rule that only the source has

Found by a model testing imports and change streams.

## How it showed
- **Promise:** it stops if definitions differ. Its table's "Not compared" column does not list rules, and nor does its "Compared" column.
- **Needs:** `CREATE RULE … ON DELETE … DO INSTEAD NOTHING`, which Ledgerline supports, on the source while the import follows.
- **Seen:** a `DELETE` that the source ignored emptied the ledger after the move.
- **Control:** the same guard as a trigger stops `--finish`.
- **Cause:** neither `definitions.sql` nor `texts::digests` reads `pg_rewrite`.

## Fix
Rules are part of [the comparison of everything](../import-compares-everything.md), and a catalog that nobody has listed is refused instead of passed over.

## Test
`a_change_to_either_side_is_named_until_the_other_has_it_too` in `crates/ledgerline/tests/cluster/replication/import_definitions.rs`.
The finder's script, which was on record as failing, passed after the fix. The Rust test was written afterwards, and was not run on the old code.
