# W6602: an unused line of the source's settings stops an import

Found by a model testing the mends of imports.

## How it showed
`postgresql.conf` had `pg_stat_statements.max = 10000`, and the library was not loaded. The import was refused. Storing a value first, which is the guide's way past, got `55P02`.
`pg_stat_statements.track = all` is refused too.

## Cause
W6103's fix, `plan_server_settings` in `import/database.rs`, takes every name with a dot that `pg_settings` lacks for a custom setting.

## Fix
The server's settings of `pg_stat_statements` are passed over. Ledgerline knows one other library's, those of `plpgsql`, and it rightly refuses another `variable_conflict`.

## Test
`no_setting_of_the_sources_changes_the_meaning_of_statements_in_a_database_in_use`, in `crates/ledgerline/tests/cluster/replication/import_drift.rs`.
