# M101: an insert confirms three rows and keeps one, if its function's `DROP … CASCADE` rewrites a partition

Found by a model testing the paths of writes and of DDL.

## How it showed
**Promise:** confirmed data is never lost; docs/sql-differences.md: `55006` protects "unfinished work". **Needs:** a rare mixture.
**Shows:** `INSERT INTO parent SELECT f(i), …`, where `f` drops a domain that a partition's own primary key uses. Expected `55006`. Got `INSERT 0 3`, and one row (3 of 3). **Control:** no DDL in `f`.

## Cause
ddl/drop.rs, `remove_all`, calls `require_idle` only for whole tables, not for indexes or columns. The fallback, `Catalog::confirm_in_place`, looks at the named table's trees and not its leaves'. Later rows go into a dropped tree.

## Fix
The function that copies a table's rows itself requires the table to be unused, so no statement can forget it, and a function that catches the
error leaves its caller unharmed. The test at the end of a write now covers each leaf, which finds a partition's dropped index too.

## Test
`crates/sql/tests/schedules/ddl_under_writes.txt`.
