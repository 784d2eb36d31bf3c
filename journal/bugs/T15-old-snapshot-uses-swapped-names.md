# T15: above READ COMMITTED, a swap of names went unnoticed

## How it showed

A migration swapped two tables, or two schemas, by renaming, while a transaction was open. That transaction
went on to use the retired table: an acknowledged insert landed in the schema that was about to be dropped,
and two SERIALIZABLE transactions committed write skew. A function that had been dropped and created again ran
its old body.

## Cause

Such a transaction looks names up in the catalog of its snapshot. It compared objects with their newest
versions by oid, and never asked what a name means now.

## Fix

The catalog's three look-ups, of relations, functions and enums, now also resolve the name in the newest
catalog, with the search path's schemas taken by name (`confirm_same_meaning`). If the name has passed to
another object they fail with 40001, and a retry gets the new one. A write also fails if its table's schema
has been renamed. A table's name that was only given up can still be read, so a long report outlives a `DROP`.

A function's name must mean the same overloads as it did (`confirm_same_overloads`). A dropped function has no newest
version, so it ran with the snapshot's body and rights, even after a `REVOKE`. And a new overload may fit a call better.

A write also fails if a name has passed from one label to another in an enum among the table's columns, since it
would store the label that has lost the name.

## Cost

PostgreSQL uses the new object where Ledgerline gives 40001. That includes read-only transactions, such as a
dump from a replica during a swap.

## Test

`crates/server/tests/schedules/swapped_names.txt`, which PostgreSQL plays too.
