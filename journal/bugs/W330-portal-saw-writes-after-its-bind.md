# W330: a named portal saw writes that came after its Bind

## How it showed
A client bound `SELECT a FROM t` to a named portal, updated `t`, and then executed the portal. It got the new value, where PostgreSQL gives the old.
At `READ COMMITTED` it also saw what others had committed meanwhile. Some drivers open their cursors in this way.

## Cause
A portal took its locks and its snapshot at its first Execute. PostgreSQL takes those of a query at the Bind.

## Fix
A Bind starts a named portal's query as `DECLARE` does, without reading a row. Writes, and queries with writes in `WITH`, still start at the Execute,
as in PostgreSQL. The unnamed portal, which keeps the short path for one row, is [W332](W332-unnamed-portal-saw-writes-after-its-bind.md).

## Cost
A named portal's query always builds its operators, even for one row. A wait for a table's lock, and the error that ends it, now come at the Bind.

## Test
`a_named_portal_reads_as_of_its_bind_and_does_nothing_until_it_is_run`, in `crates/server/tests/server/extended.rs`.
