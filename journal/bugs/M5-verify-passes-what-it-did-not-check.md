# M5: `verify` passed what it did not check

## How it showed
`verify --table` with the name of a damaged index said that it was dropped meanwhile, found no problems in one table,
and succeeded.

## Cause
The tool took any relation's name, and took the server's refusal for a table that had been dropped.

## Fix
It refuses a name that is not a table's or a materialized view's, and fails if a table that was asked for by name is
dropped before it has been checked.

## Test
`a_replica_checks_tables_that_are_being_changed_and_names_a_bad_row` in the cluster suite now names the damaged index
too.
