# W6603: an import changes the time zone of a database in use

Found by a model testing the mends of imports.

## How it showed
Ledgerline's database had tables and clients. A source whose `postgresql.conf` had `Europe/Berlin` and `iso, dmy` was imported beside them.
The clients' `'03/04/2027'` then became 3 April in place of 4 March, and their midnight moved by an hour. Neither `--check` nor the import said so, and `--abort` did not undo it.

## Cause
W6103's fix, `plan_server_settings` in `import/database.rs`, stores the server's settings whether or not the database has relations. `harms_to` looks only at its owner, rights and limit.

## Fix
If Ledgerline's database has relations, `--check` and the import refuse each setting that would change a statement's meaning there. That also holds for those that the source has stored for its database, which 0.2.0 copied in silence.
Leaving them out was dropped, as the source's clients would then meet W6103.

## Test
`no_setting_of_the_sources_changes_the_meaning_of_statements_in_a_database_in_use`, in `crates/ledgerline/tests/cluster/replication/import_drift.rs`.
