# W450: a key that was added during its parent's `TRUNCATE` was ignored

## How it showed
A `BEFORE TRUNCATE` trigger added a foreign key that referred to one of the statement's tables. The key was found valid, the parent was emptied,
and the orphans were committed. PostgreSQL does the same. It is the kin of [W401](W401-key-added-during-the-parents-delete.md).

## Cause
`TRUNCATE` looked for keys to its tables only before it fired their triggers.

## Fix
It looks again after them, and fails with `0A000` if a table that it is not emptying now refers to one that it is.

## Cost
One more lookup in the catalog's memory for each table. `CASCADE` does not extend to such a child, but fails too.

## Test
The schedule "a key that a TRUNCATE's trigger adds…" in `crates/server/tests/schedules/migrations.txt`.
