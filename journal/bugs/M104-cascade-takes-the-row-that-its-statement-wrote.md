# M104: a `MERGE` succeeds, and a cascade deletes the row that it inserted

Found by a model testing the paths of writes and of DDL.

## How it showed
**Promise:** the SQL promise. **Needs:** plain use of a table that refers to itself.
**Shows:** one `MERGE` inserts a child of row 5, and then deletes row 5. PostgreSQL gives `23503`. Ledgerline reports both changes, and both rows are gone. An `UPDATE` likewise has its new reference set to null (3 of 3), and an upsert has it moved (once). PostgreSQL's answer may depend on the order of the rows. **Control:** the child names another parent.

## Cause
statement/run.rs, `keys_losing_parents`, guards against just this, but returns nothing for a statement with one write. `find_parent` then settles the check early.

## Fix
None yet.

## Test
`checks/known-bugs/M104-cascade-takes-the-row-that-its-statement-wrote.py`, which is expected to fail.
