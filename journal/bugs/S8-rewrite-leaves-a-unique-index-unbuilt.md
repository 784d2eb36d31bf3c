# S8: a rewrite leaves a cancelled unique index unbuilt, and duplicates are stored

Found by a model testing the paths of writes and of DDL.

## How it showed
**Promise:** docs/sql-differences.md: a failed concurrent build "is built anew only if the table is rewritten". **Needs:** an ordinary fault.
**Shows:** `CREATE UNIQUE INDEX CONCURRENTLY` times out behind a writer. `ALTER COLUMN a TYPE numeric` rewrites the table. A duplicate is then stored; PostgreSQL gives `23505` (5 of 5 runs that reached a verdict). `pg_index.indisready` is true all along, though the index takes no entries. This fits what is known of S8, as does M102. **Control:** the build is not cancelled.

## Cause
ddl/table/rewrite.rs, `copy_rows`, and exec/modify/index/build.rs, `move_rows`, keep `deletes_only`, so the new tree gets nothing. `REFRESH MATERIALIZED VIEW` also leaves a failed index invalid, so a later `REFRESH … CONCURRENTLY` gets `55000`, unlike PostgreSQL's (once).

## Fix
An index's two stored flags are read and set as one `IndexState`, which `pg_index.indisready` shows. `complete_indexes` makes an index valid before its new tree is
filled, wherever PostgreSQL builds it: in a rewrite and a refresh, and unless it is unique, in `VACUUM FULL` and `TRUNCATE`.

## Test
`crates/sql/tests/schedules/invalid_indexes.txt`.
