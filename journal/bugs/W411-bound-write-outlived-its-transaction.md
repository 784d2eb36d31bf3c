# W411: a bound write outlived its transaction

## How it showed
In one pipeline a client bound an `INSERT` to a portal, called a procedure that committed or rolled back, and executed the portal. The row was inserted, in the
next transaction. PostgreSQL drops the portal, and fails with `34000`. It was the same with `DO` and with `CREATE INDEX CONCURRENTLY`.

## Cause
Only the session's own commit and rollback closed portals. A routine or a concurrent build ends its transaction without them.

## Fix
Both close the portals that are bound and have not started. A portal whose query is under way still keeps them from committing.

## Cost
None.

## Test
`a_bound_write_ends_with_its_transaction`, in `crates/server/tests/server/extended.rs`.
