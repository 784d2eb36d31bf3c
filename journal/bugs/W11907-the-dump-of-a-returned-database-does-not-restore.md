# The dump of a database that `import --return` has closed does not restore

Found by a model testing imports and change streams.

## How it showed
- **Promise:** dumps restore (promise 178), and the database "stays readable".
- **Needs:** `pg_dump --create` after `--return`.
- **Seen:** the restore failed with `25006` from its first table on. `psql` ended with 0, and the table was missing.
- **Control:** a dump from just before `--return` restores.
- **Cause:** `Closing::begin` stores `ledgerline.closed_by` as an ordinary setting of the database. The dump sets it before the schema, and `Context::require_open` in `crates/sql/src/closed.rs` then refuses the rest.

## Fix
A closing names its cluster and database, and `ALTER DATABASE` on any other does not store it. That is checked only when the value is set, so a restored volume stays closed. Hiding the setting from the catalog was rejected, as operators and the command read it there.
A closing that release 0.3.0 made names no database, so its dump still needs that line removed.

## Test
`the_setting_that_a_dump_takes_from_a_closed_database_closes_no_other` in `crates/ledgerline/tests/cluster/replication/import_return.rs`.
The finder's script, which was on record as failing, passed after the fix. The Rust test was written afterwards, and was not run on the old code.
