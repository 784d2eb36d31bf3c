# W6501: a restart rebuilds an index in another time zone

Found by a model testing the fixes of W2850 and W6111.

## How it showed
On a volume that was never upgraded, a restart made a search miss its row and a unique index admit a duplicate. The index's function is declared `IMMUTABLE`, and calls `make_timestamptz` in the zone that the database sets for every session.

## Cause
`IndexUpkeep::step` in `sql/src/ddl/outdated_indexes.rs` compares every suspect at each takeover, even one that the record clears. It does so without the database's settings, and rebuilds what differs.

## Fix
None yet. Name the zone in the function, and then run `REINDEX`.

## Test
`checks/known-bugs/W6501-a-restart-rebuilds-an-index-in-another-time-zone.py`, which is expected to fail.
