# W11504: a cursor over a catalog saw later DDL

Found by a model that compared the answers of SQL with PostgreSQL's.

## How it showed
A cursor over `pg_indexes` missed an index that was dropped after its `DECLARE`, and listed one that was made afterwards.

## Cause
A system relation was computed from the session's catalog as it stood at the first read.

## Fix
A statement that reads one keeps the catalog of its snapshot, for all of them but those that show the node's present state.

## Test
`crates/sql/tests/schedules/lasting_meanings.txt`, which PostgreSQL plays too.
