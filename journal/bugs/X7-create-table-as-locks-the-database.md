# X7: one `CREATE TABLE AS` kept all others waiting

## How it showed
While any role had a `CREATE TEMP TABLE … AS` in an open transaction, everyone else's `CREATE TABLE AS` waited, and so
did the superuser's `REVOKE … ON DATABASE`.

## Cause
The statement saved the database's own catalog entry, from the time when the counter of oids was kept there, and so held
that entry's claim until its transaction ended.

## Fix
It no longer saves the entry.

## Test
The schedule `concurrent_ddl/create-table-as-does-not-wait-for-another`.
