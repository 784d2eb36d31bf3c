# W1206: `ledgerline psql` went to another server

Found by a model testing the operator's tools and change streams.

## How it showed
With `PGSERVICE` set for the old PostgreSQL, a `DELETE` ran there.

## Cause
The command steers libpq by variables, and a service outranks them. So does `PGHOSTADDR`.

## Fix
It removes those two from psql's environment.

## Test
`psql_reaches_the_cluster_from_a_shell_that_is_set_up_for_another_server`.
