# W6500: a sound unique index closes its table after the upgrade

Found by a model testing the fixes of W2850 and W6111.

## How it showed
After an upgrade from 0.2.0, every `INSERT` and `UPDATE` of a table got `55000`, though its unique index was sound and `verify` passed. The index's function finds a helper through the database's `search_path`.
The same came of a function that reads a custom setting, or that the table's owner may not execute.

## Cause
`mend` in `sql/src/ddl/upgrades/outdated_indexes.rs` runs in `Session::in_background`, which has none of the database's or roles' settings. `IndexUpkeep::step` records any lasting error of the comparison as a failed rebuild.

## Fix
The comparison has the settings that are stored for the database and the table's owner, as a subscription has. Only duplicates, and rows that the function refuses (W7200), close a table now.
After any other lasting error, or eight passing ones, the writer warns, the index is used as before, and `verify` must judge it.

## Test
`a_sound_index_that_rests_on_settings_stays_unique_and_takes_writes`, in `crates/server/tests/server/earlier_indexes.rs`.

## Since then
A function that needs a setting which is stored for neither the database nor the owner closes its table again, until `REINDEX`. Letting it through was [W7200](W7200-an-index-whose-rebuild-fails-admits-duplicates.md).
