# The dump of a database that `import --return` has closed does not restore

Found by a model testing imports and change streams.

## How it showed
- **Promise:** dumps restore (promise 178), and the database "stays readable".
- **Needs:** `pg_dump --create` after `--return`.
- **Seen:** the restore failed with `25006` from its first table on. `psql` ended with 0, and the table was missing.
- **Control:** a dump from just before `--return` restores.
- **Cause:** `Closing::begin` stores `ledgerline.closed_by` as an ordinary setting of the database. The dump sets it before the schema, and `Context::require_open` in `crates/sql/src/closed.rs` then refuses the rest.

## Status
Open, with no attempt at a fix. [Its script](../../checks/known-bugs/W11907-the-dump-of-a-returned-database-does-not-restore.py) is expected to fail.
