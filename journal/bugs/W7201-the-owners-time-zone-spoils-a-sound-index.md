# W7201: the owner's time zone spoils a sound index

Found by a model testing the mends of outdated indexes and shown sequences.

## How it showed
After an upgrade from 0.2.0, a search missed its row and a unique index admitted a duplicate. Its function is declared immutable and reads the time zone. Every writing client had UTC, but the table's owner had a zone of its own.

## Cause
Since the fix of W6501, `take_settings_for_rules` in `sql/src/session/identity.rs` gives the comparison the owner's settings. The sound index then differs, and is rebuilt in that zone.

## Fix
None yet. Run `REINDEX` with the clients' settings.

## Test
`checks/known-bugs/W7201-the-owners-time-zone-spoils-a-sound-index.py`, which is expected to fail.
