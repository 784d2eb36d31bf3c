# X110: templates multiply the bound on all definitions, and any `DROP ROLE` then loads them all

Found by a model testing limits and large inputs.

## How it showed
**Promise:** `docs/sql-limits.md`: "All definitions: 256 MB … Then only a superuser can add to them". **Needs:** a hostile user with `CREATEDB`.
**Shows:** that role stores 200 MB of comments in a database, and makes seven copies of it. A superuser's `DROP ROLE` of an unrelated role then grows the writer by 1.4 GB (2 of 2). A volume may have 1,000 databases. With 996 empty ones, the first `DROP ROLE` took 4.7 s and 557 MB, which it kept.
**Control:** with copies of `template0` it takes 2 MB.

## Cause
`Growth::check` in `crates/catalog/src/size.rs` counts one database, and `copy` in `crates/sql/src/ddl/database/template.rs` does not ask it. `newest_catalogs` in `session/databases.rs` loads every catalog, and none is evicted. `largest_tables` in `monitor/overview.rs` calls it too.

## Fix
All databases together may have 512 MB of definitions, checked under the header's lock at each commit of DDL. With one bound of 256 MB, whoever filled one
database would have stopped DDL in all. The writer keeps the sum in memory, by generation, so no format changed. It reads the catalog's tree to find the sum
at the first such commit after it starts or a database comes or goes. A superuser's DDL needs no sum.

A node still keeps every catalog that it has read, which is now bounded.

## Test
`catalog_size::more_databases_do_not_multiply_the_bound`.
