# W319: `MATCH FULL` was not deferred

## How it showed
Under a deferred `MATCH FULL` key, a transaction that filled in the key's columns one at a time failed with `23503`. PostgreSQL accepts it.

## Cause
A mix of null and other values was refused as the row was written.

## Fix
It is checked when a missing parent would be: at the statement's end or the commit, which fails if a child still has those values.

## Cost
None for a row that is valid as written.

## Test
The schedule "a deferred MATCH FULL key…" in `crates/server/tests/schedules/migrations.txt`.
