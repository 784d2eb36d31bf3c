# W1405: write skew when a function is replaced

Found by a model that tested the mends of partitions.

## How it showed
Two `SERIALIZABLE` transactions commit, though one acted on a function that the other replaced. PostgreSQL allows it too.

## Cause
A call locks nothing, and the catalog's reads are not noted.

## Fix
At `SERIALIZABLE` each call counts as a read of the function's row in the catalog, which the commit checks like any other. Triggers, views, policies and defaults call through the same place.
A lock was weighed and dropped, since `CREATE OR REPLACE FUNCTION` would then wait for every open caller.

The kin: after a replacement, an older snapshot ran the new body on the old rows. At `SERIALIZABLE` that call now gets `40001`. Domains and enums had the same gap, which is W2750.

**Cost:** a serializable writer retries if a function that it called is altered in any way before it commits.

## Test
`crates/server/tests/server/replaced_functions.rs`.
