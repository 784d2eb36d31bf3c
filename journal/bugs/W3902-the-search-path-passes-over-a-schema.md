# W3902: the search path passes over a schema

Found by a model testing drivers and rights.

## How it showed
A schema in search_path is passed over if its name is written with over 63 bytes, or a newline or tab follows it, so reads and writes go to the next schema's table.
Both inserts went to `public.pay`, where PostgreSQL puts each in its tenant's table. `SET search_path = 'long name'` does the same. `SET ROLE 'long name'` fails with `22023`, where PostgreSQL takes the role.
0.2.0 has it too.

## Cause
`split_names` in `sql/src/session/settings/table.rs` does not cut names to 63 bytes as the parser does, and ends an unquoted name only at a comma or a space.

## Fix
None yet.

## Test
`checks/known-bugs/W3902-the-search-path-passes-over-a-schema.py`, which is expected to fail.
