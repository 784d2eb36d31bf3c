# W1001: after a failover takes a `DROP DATABASE` back, any error in that database ends its session on the former writer

Found by a model testing a record of clients under faults.

## How it showed
**Promise:** an unacknowledged transaction is "wholly absent" (P3, P6, P142). **Needs:** a rare mixture. It was a lead of record.md.
**Shows:** The `DROP` waits for storage while a login to that database waits behind it. After the failover the database is there, but in a new session on that node `SELECT 1 / 0` is fatal. 3 of 3. **Control:** no such login.

## Cause
`CatalogCache::committed` in `crates/catalog/src/cache.rs` does not clear `is_dropped` when it reuses a known catalog. `Session::fail` reads it.

## Fix
Only the error that says that the database is dropped ends a session for that reason. The cache's flag merely tells it from one that a function raised.

## Test
`a_drop_that_a_failover_took_back_makes_no_error_fatal`, in `crates/server/tests/server/databases.rs`.
