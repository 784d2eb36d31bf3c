# `--way-back` makes updates fail on tables without a key that Ledgerline already had

Found by a model testing imports and change streams.

## How it showed
- **Promise:** "Nor may the move change a Ledgerline database that already has relations".
- **Needs:** such a database, with a table that has no primary key.
- **Seen:** `--check` and `--finish --way-back` passed, and an `UPDATE` of that table then failed with `55000`.
- **Control:** `--finish` alone.
- **Cause:** `WayBack::open` publishes `FOR ALL TABLES`, and `way_back::obstacles` looks only at the source.

## Status
Open, with no attempt at a fix. [Its script](../../checks/known-bugs/W11912-the-way-back-stops-updates-of-ledgerlines-own-tables.py) is expected to fail.
