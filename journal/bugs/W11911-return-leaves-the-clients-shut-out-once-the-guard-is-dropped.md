# Once the schema `ledgerline_closed` is dropped, `import --return` does not grant `CONNECT` again

Found by a model testing imports and change streams.

## How it showed
- **Promise:** for a dump of some tables, "drop that schema first", and "opening the source grants it again".
- **Needs:** a managed move, and that `DROP SCHEMA`.
- **Seen:** `--return` closed Ledgerline and said "Send the clients to it". The application got "permission denied for database".
- **Control:** the schema is left.
- **Cause:** its function's comment is the only note of the grants. Without it `Pause::stored` falls back to a pause with no `admission`, and says nothing.

## Fix
Without the note, `--return` takes the grants from Ledgerline's database, as it already took the limit. If Ledgerline is gone too, it says that `CONNECT` must be granted.

## Test
`clients_are_shut_out_by_a_login_with_the_grant_option_and_let_in_without_the_guards_note` in `crates/ledgerline/tests/cluster/replication/import_managed.rs`.
The finder's script, which was on record as failing, passed after the fix. The Rust test was written afterwards, and was not run on the old code.
