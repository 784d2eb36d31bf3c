# B7: the upgrade from 0.1.0 breaks definitions over `information_schema.routines` and `pg_subscription`

Found by a model testing backups.

## How it showed
**Promise:** CHANGELOG.md: "A volume of 0.1.0 opens as it is." docs/formats.md: a system relation "may gain columns anywhere, as stored views are adjusted when they are loaded". **Needs:** an operator's step (the upgrade).
**Shows:** all three work on 0.1.0. Afterwards a `BEGIN ATOMIC` routine with `SELECT *` from `routines` gets `42601`, a view with `length(subskiplsn)` gets `42883`, and the refresh of a materialized view of `pg_subscription` gets `0A000`. 2 of 2. **Control:** a restart on 0.1.0.

## Cause
`follow_system_changes` (`catalog/src/system_sources.rs`) adjusts views and not bound bodies, and compares only the columns' names, while `subskiplsn` went from `text` to `pg_lsn`.

## Fix
None yet.

## Test
`checks/known-bugs/B7-upgrade-breaks-definitions-over-system-views.py`, which is expected to fail.
