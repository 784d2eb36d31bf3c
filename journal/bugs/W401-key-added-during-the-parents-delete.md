# W401: a key that was added during its parent's `DELETE` was ignored

## How it showed
A parent's `BEFORE DELETE` trigger added a foreign key that referred to the row. The key was found valid, the row was deleted, and the orphan was
committed. An `UPDATE` of the key did the same, and so does PostgreSQL.

## Cause
A statement knew only the keys that referred to its table when it was compiled.

## Fix
In a transaction that has changed the catalog, each row that is updated or deleted is also held to the keys that refer to its table now.
Rows that were written before the key was added are seen by the key's own validation.

## Cost
One lookup in the catalog's memory for each such row, only in a transaction that has run DDL.

## Test
The schedule "a key that a parent's trigger adds…" in `crates/server/tests/schedules/migrations.txt`.
