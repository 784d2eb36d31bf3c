# M115: `REINDEX INDEX` and `ALTER COLUMN … TYPE` fail on an index that they do not concern

Found by a model testing the paths of writes and of DDL.

## How it showed
**Promise:** the SQL promise. **Needs:** plain use.
**Shows:** `REINDEX INDEX t_pkey` gives the `23505` of another, invalid index. Widening column `b` gives `42P17` if the function of an index on `a` was replaced without `IMMUTABLE`. PostgreSQL runs both (3 of 3). **Control:** a valid index; `IMMUTABLE` is kept.

## Cause
`reindex` in ddl/maintenance.rs and `rebind_expressions` in ddl/table/retype.rs go over all of the table's indexes.

## Fix
`REINDEX` of a primary key copies the rows under the same keys, so the other indexes keep their trees. A change of type asks for `IMMUTABLE` only of the expressions that read its columns.

## Test
`invalid_indexes.txt` and `retyping.txt`, in `crates/sql/tests/schedules`.
