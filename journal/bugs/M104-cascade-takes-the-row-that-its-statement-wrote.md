# M104: a `MERGE` succeeds, and a cascade deletes the row that it inserted

Found by a model testing the paths of writes and of DDL.

## How it showed
**Promise:** the SQL promise. **Needs:** plain use of a table that refers to itself.
**Shows:** one `MERGE` inserts a child of row 5, and then deletes row 5. PostgreSQL gives `23503`. Ledgerline reports both changes, and both rows are gone. An `UPDATE` likewise has its new reference set to null (3 of 3), and an upsert has it moved (once). PostgreSQL's answer may depend on the order of the rows. **Control:** the child names another parent.

## Cause
statement/run.rs, `keys_losing_parents`, guards against just this, but returns nothing for a statement with one write. `find_parent` then settles the check early.

## Fix
Every write notes the keys whose actions it may set off, on the pooled path too, and their checks wait for their turn in the queue. That also covers a row that one action
writes and a later one takes. The cost is a queued check for each child that such a statement writes.

## Test
`crates/sql/tests/schedules/actions_on_own_rows.txt`.
