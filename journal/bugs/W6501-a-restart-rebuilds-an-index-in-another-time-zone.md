# W6501: a restart rebuilds an index in another time zone

Found by a model testing the fixes of W2850 and W6111.

## How it showed
On a volume that was never upgraded, a restart made a search miss its row and a unique index admit a duplicate. The index's function is declared `IMMUTABLE`, and calls `make_timestamptz` in the zone that the database sets for every session.

## Cause
`IndexUpkeep::step` in `sql/src/ddl/upgrades/outdated_indexes.rs` compares every suspect at each takeover, even one that the record clears. It does so without the database's settings, and rebuilds what differs.

## Fix
A writer compares only the indexes that are in doubt, so none on a volume that this release has made, and each once in an upgrade. It then has the stored settings.
A function that is declared immutable, and reads a time zone that only its clients set, is still computed without it that once.

## Test
`a_sound_index_that_rests_on_settings_stays_unique_and_takes_writes`, in `crates/server/tests/server/earlier_indexes.rs`.
