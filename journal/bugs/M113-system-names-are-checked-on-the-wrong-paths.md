# M113: a composite type cannot have a field `xmin`, while `CREATE TABLE AS` makes such a column

Found by a model testing the paths of writes and of DDL.

## How it showed
**Promise:** the SQL promise. **Needs:** plain use.
**Shows:** `CREATE TYPE extent AS (xmin float8, …)` gives `42701`. `CREATE TABLE AS SELECT min(x) AS xmin` succeeds, and makes a table that `CREATE TABLE`, and so a dump, cannot. PostgreSQL does the opposite of each (3 of 3). **Control:** `x_min`.

## Cause
ddl/table/mod.rs: `check_column_name` is called for fields and for renaming a view's column, and not by `columns_of_query` or `copy_columns`.

## Fix
The name is checked for every column of a table or a materialized view, and for no other.

## Test
`crates/sql/tests/scripts/accepted_definitions.sql`.
