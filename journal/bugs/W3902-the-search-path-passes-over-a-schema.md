# W3902: the search path passes over a schema

Found by a model testing drivers and rights.

## How it showed
A schema in search_path is passed over if its name is written with over 63 bytes, or a newline or tab follows it, so reads and writes go to the next schema's table.
Both inserts went to `public.pay`, where PostgreSQL puts each in its tenant's table. `SET search_path = 'long name'` does the same. `SET ROLE 'long name'` fails with `22023`, where PostgreSQL takes the role.
0.2.0 has it too.

## Cause
`split_names` in `sql/src/settings/table.rs` does not cut names to 63 bytes as the parser does, and ends an unquoted name only at a comma or a space.

## Fix
Any white space ends a name, and `cut_name` cuts it. The names in `regclass` and its kin were not cut either, and now are.

## Test
The unit test of `split_names`, and `crates/sql/tests/scripts/accepted_definitions.sql`.
