# W14303: A moved managed source takes an application's writes to a later table

Found by a model testing the fixes of import.

## How it showed
The login could create no event trigger. The application's role was a member of the owner, so it could still connect, and default privileges gave it every right on new tables. After `--finish` a migration added a table, and the application committed a row to it with `BEGIN READ WRITE`. Ledgerline never got that row. Release 0.3.0 does the same.

## Cause
[K207's fix](K207-a-moved-source-still-takes-writes.md) takes only a creator's own default rights, and only from roles for which the login can act.

## Fix
None was built. Revoking every grantee's defaults would pass the script, but a `GRANT` in the migration opens the table again, and `--return` would have to guess which grants each later table should have had. The guide and the known issues now say what is guarded.

## Test
[The script](../../checks/known-bugs/W14303-a-moved-managed-source-takes-an-applications-writes-to-a-later-table.py) is expected to fail.
