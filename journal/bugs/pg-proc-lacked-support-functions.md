# `pg_type` named functions that `pg_proc` lacked

## How it showed
Npgsql's query of types joins `typreceive` to `pg_proc`, and knows an array by the name `array_recv`. It found no array types.

## Cause
The names were known only to the input and output of `regproc`.

## Fix
`pg_proc` lists them from the same table, and also `suppress_redundant_updates_trigger`, which `pg_trigger` can name.
Their signatures have PostgreSQL's oids for `cstring` and `internal`, which `pg_type` does not list. They cannot be called.

## Test
`crates/server/tests/scripts/named_functions.sql`, whose output is PostgreSQL's. The driver itself was not run.
