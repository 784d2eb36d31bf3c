# W3603: some outdated indexes are never rebuilt

Found by a model testing the last mends of SQL.

## How it showed
Unique indexes of 0.2.0 admit duplicates long after the upgrade, if their function reaches `make_timestamptz` through a view or an aggregate,
or the JSON of an `xid8` through a second function. `verify` names them. W2850's entry admits only the aggregate.

## Cause
`changed_words` in `sql/src/ddl/upgrades/outdated_indexes.rs` follows only functions' bodies and types. `may_hold_json_of_ids` in `catalog/src/store.rs` reads only the functions that the index itself calls.

## Fix
The walk follows views, aggregates' steps, parameters' defaults, domains and tables' columns too. If the database has such an id anywhere, whatever makes JSON counts as changed.
That costs more tables a check at each takeover. W2850's gap before the rebuild remains.

## Test
`indexes_on_what_is_now_computed_otherwise_are_rebuilt`.
