# W6602: an unused line of the source's settings stops an import

Found by a model testing the mends of imports.

## How it showed
`postgresql.conf` had `pg_stat_statements.max = 10000`, and the library was not loaded. The import was refused. Storing a value first, which is the guide's way past, got `55P02`.
`pg_stat_statements.track = all` is refused too.

## Cause
W6103's fix, `plan_server_settings` in `import/database.rs`, takes every name with a dot that `pg_settings` lacks for a custom setting.

## Fix
None yet. Take the line out of the file.

## Test
`checks/known-bugs/W6602-an-unused-line-of-the-sources-settings-stops-an-import.py`, which is expected to fail.
