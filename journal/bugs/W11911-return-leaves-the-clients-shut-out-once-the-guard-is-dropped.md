# Once the schema `ledgerline_closed` is dropped, `import --return` does not grant `CONNECT` again

Found by a model testing imports and change streams.

## How it showed
- **Promise:** for a dump of some tables, "drop that schema first", and "opening the source grants it again".
- **Needs:** a managed move, and that `DROP SCHEMA`.
- **Seen:** `--return` closed Ledgerline and said "Send the clients to it". The application got "permission denied for database".
- **Control:** the schema is left.
- **Cause:** its function's comment is the only note of the grants. Without it `Pause::stored` falls back to a pause with no `admission`, and says nothing.

## Status
Open, with no attempt at a fix. [Its script](../../checks/known-bugs/W11911-return-leaves-the-clients-shut-out-once-the-guard-is-dropped.py) is expected to fail.
