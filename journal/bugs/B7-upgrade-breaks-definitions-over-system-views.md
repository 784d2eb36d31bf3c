# B7: the upgrade from 0.1.0 breaks definitions over `information_schema.routines` and `pg_subscription`

Found by a model testing backups.

## How it showed
**Promise:** CHANGELOG.md: "A volume of 0.1.0 opens as it is." docs/formats.md: a system relation "may gain columns anywhere, as stored views are adjusted when they are loaded". **Needs:** an operator's step (the upgrade).
**Shows:** all three work on 0.1.0. Afterwards a `BEGIN ATOMIC` routine with `SELECT *` from `routines` gets `42601`, a view with `length(subskiplsn)` gets `42883`, and the refresh of a materialized view of `pg_subscription` gets `0A000`. 2 of 2. **Control:** a restart on 0.1.0.

## Cause
`follow_system_changes` (`catalog/src/system_sources.rs`) adjusts views and not bound bodies, and compares only the columns' names, while `subskiplsn` went from `text` to `pg_lsn`.

## Fix
Nothing stored says which release bound a body, but each was valid when it was made. So a new writer binds those that name a changed relation, in every database.
One that is no longer valid, and is so again over a subquery with the relation's earlier columns and types, is stored with that subquery (`sql/src/ddl/upgrades/system_shapes.rs`). Its dump then restores too.

The system relations of 0.1.0, 0.2.0 and this release were compared for kin. There is one more: `pg_stat_subscription_stats` has gained a column since 0.2.0.

Such a definition still fails in the moment between the takeover and that commit. A body that is valid with either shape, as one that makes JSON of a whole row, sees the new columns.

## Test
`a_bound_body_keeps_the_columns_that_a_system_relation_had` and `a_view_keeps_the_type_that_a_system_relations_column_had`, in `crates/server/tests/server/earlier_builds.rs`. The finder's script passed on a volume of 0.1.0.
