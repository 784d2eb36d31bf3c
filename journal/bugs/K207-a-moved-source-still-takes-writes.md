# A source that was moved through a login that is no superuser still takes writes to new tables, and to all after `GRANT CONNECT` if it was read-only before

Found by a model that tried the admitted bugs on real processes.

## How it showed
A moved source commits to a new table, and to an old one after `GRANT CONNECT`. Ledgerline has neither row. It needs: a login that is no superuser, and a client that begins `read write`.

## Cause
`install` in `import/guard.rs` covers only existing tables, and marks no source that was read-only. That is from earlier records, and was not traced again.

## Status
Open, with no attempt at a fix. [Its script](../../checks/known-bugs/K207-a-moved-source-still-takes-writes.py) is expected to fail.
