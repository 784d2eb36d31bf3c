# W6500: a sound unique index closes its table after the upgrade

Found by a model testing the fixes of W2850 and W6111.

## How it showed
After an upgrade from 0.2.0, every `INSERT` and `UPDATE` of a table got `55000`, though its unique index was sound and `verify` passed. The index's function finds a helper through the database's `search_path`.
The same came of a function that reads a custom setting, or that the table's owner may not execute.

## Cause
`mend` in `sql/src/ddl/outdated_indexes.rs` runs in `Session::in_background`, which has none of the database's or roles' settings. `IndexUpkeep::step` records any lasting error of the comparison as a failed rebuild.

## Fix
None yet. Run `REINDEX` from a session with the application's settings, or first give the function a `SET search_path`.

## Test
`checks/known-bugs/W6500-a-sound-unique-index-closes-its-table-after-the-upgrade.py`, which is expected to fail.
