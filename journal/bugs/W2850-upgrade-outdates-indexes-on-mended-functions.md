# W2850: the upgrade outdates indexes on mended functions

A lead from a model testing backups and upgrades.

## How it showed
A unique index on a function that calls `jsonb_populate_record` on a nested row admitted a duplicate after the upgrade.

## Cause
Its entries hold what 0.2.0 computed, and the mended function gives something else. As in W1306.

## Fix
A new writer compares such an index with its table, and rebuilds it if they differ. The changes to values since 0.2.0 were read for kin, so it takes
the indexes that reach any `populate_record`, `make_timestamptz`, a SQL function that returns a set of rows, or a partition's row. It follows calls by their spelling.

The cost is that each takeover checks those tables. Queries go on using these indexes, since most are sound and nothing stored says which.
So **until the rebuild, which begins at the takeover, a query can miss a row and a duplicate can enter.** After a duplicate the rebuild fails, the writer warns, and `verify` names it.
An index that calls one polymorphic function on two types of one value is left to `verify`.
A cluster that goes back to 0.2.0 after the rebuild needs a `REINDEX` there.

## Test
`indexes_on_what_is_now_computed_otherwise_are_rebuilt`.
`checks/known-bugs/W2850-a-duplicate-enters-before-the-index-is-rebuilt.py` shows the rest, and is expected to fail.
