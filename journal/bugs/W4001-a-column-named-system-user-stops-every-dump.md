# W4001: a column named `system_user` stops every dump

Found by a model testing dumps and the runbook.

## How it showed
One column named "system_user" makes `pg_dump` 15 fail for the whole database.
`--quote-all-identifiers`, which mended W1704 for `import`, is refused too. Quoted functions or parameters named `json_value` or `json` are dumped, but do not restore.

## Cause
`catalog/src/parse/mod.rs` refuses the bare word, which version 15 does not quote, and `quote_all_identifiers` cannot be turned on.

## Fix
None yet. Rename the column.

## Test
`checks/known-bugs/W4001-a-column-named-system-user-stops-every-dump.py`.
