# W6103: `import` leaves the server's settings behind

Found by a model testing import, streams and dumps.

## How it showed
The source had `TimeZone`, `DateStyle` and `default_transaction_isolation` from `ALTER SYSTEM`. No call of `import` mentioned them. After the move `'03/04/2027'` was stored as 4 March and not 3 April, a `timestamptz` moved by nine hours, and transactions ran at `READ COMMITTED` and not `SERIALIZABLE`. `initdb` writes the first two to `postgresql.conf` by itself.

## Cause
`database::plan` in `import/database.rs` reads only `pg_db_role_setting`. The guide says "the stored settings", and does not say that the server's own stay behind. The import's sessions override `TimeZone` and `DateStyle`, so `pg_settings` hides the file's values from them; `pg_file_settings` has them.

## Fix
The import stores for the database those of the server's settings that change what a statement stores or answers, and the custom ones. It leaves out Ledgerline's defaults, and any that its database has stored already.
A time zone, a style of dates or a search path on the server's command line cannot be seen, since the import's own session must override them. The guide says so.

## Test
`the_servers_settings_are_copied_and_its_letters_are_told`, in `crates/ledgerline/tests/cluster/replication/import_drift.rs`.
