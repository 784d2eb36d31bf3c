# W2501: the upgrade turns a stored row cast round

Found by a model testing backups and upgrades.

## How it showed
After the upgrade a `BEGIN ATOMIC` procedure stores payer and payee swapped, and a policy shows another user's row. `verify` passes, and the changelog says to review only views.
Checks and generated columns change too, and a unique index on such a cast admits a duplicate.

## Cause
`cast_to_ancestor` (`planner/src/bind/partition_rows.rs`) goes by name for all stored SQL, in case a partition was detached. It does so even for types that are not tables.

## Fix
None yet.

## Test
`checks/known-bugs/W2501-upgrade-turns-a-stored-row-cast-round.py`, which is expected to fail.
