# `--way-back` makes updates fail on tables without a key that Ledgerline already had

Found by a model testing imports and change streams.

## How it showed
- **Promise:** "Nor may the move change a Ledgerline database that already has relations".
- **Needs:** such a database, with a table that has no primary key.
- **Seen:** `--check` and `--finish --way-back` passed, and an `UPDATE` of that table then failed with `55000`.
- **Control:** `--finish` alone.
- **Cause:** `WayBack::open` publishes `FOR ALL TABLES`, and `way_back::obstacles` looks only at the source.

## Fix
`--way-back` is refused while any table of Ledgerline's lacks a replica identity. That also covers a table which got `REPLICA IDENTITY FULL` on the source alone.

## Test
`words_that_searches_would_miss_are_refused_and_what_stays_behind_is_named` in `crates/ledgerline/tests/cluster/replication/import_definitions.rs`.
The finder's script, which was on record as failing, passed after the fix. The Rust test was written afterwards, and was not run on the old code.
