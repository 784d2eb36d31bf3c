# M116: a deleted row is still returned through an expression index

Found by a model testing the paths of writes and of DDL.

## How it showed
**Promise:** the SQL promise. docs/verify.md tells how to mend such an index, but no page says that deleted rows come back. **Needs:** plain use of a common, if loose, `IMMUTABLE` wrapper.
**Shows:** index `label(s)`, which gives an enum's text. Rename the label, and delete the row. `SELECT id … WHERE label(s) = 'open'` returns it, and `SELECT *` gives `XX002`. PostgreSQL returns nothing. With an index on a cast to a domain, and no function at all, `ALTER DOMAIN … ADD CHECK` makes `DELETE` fail with `23514` (3 of 3). After a function was replaced, deleting one row removed another row's unique entry, and a duplicate was stored (once). **Control:** another label; a check that the row passes.

## Cause
exec/modify/row.rs: `propagate` computes the old entry again, and `remove_entry` does not ask whether it is there, or whose it is.

## Fix
None yet.

## Test
`checks/known-bugs/M116-deleted-row-is-still-found-by-its-index.py`, which is expected to fail.
