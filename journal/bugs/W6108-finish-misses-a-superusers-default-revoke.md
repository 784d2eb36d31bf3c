# W6108: `--finish` misses a superuser's default `REVOKE`

Found by a model testing import, streams and dumps.

## How it showed
During an import the source ran `ALTER DEFAULT PRIVILEGES FOR ROLE deploy REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC`, where `deploy` is a superuser. `--finish` passed. On Ledgerline another role called `deploy`'s next `SECURITY DEFINER` function, which the source refuses with `42501`.

## Cause
`import/definitions.sql` takes default privileges only from the rows of `pg_default_acl`, so the built-in grant to `PUBLIC` is no fact on the side that has no row. The source's row grants only to the superuser, whose facts are left out.

## Fix
None yet. Compare `pg_default_acl` on both sides before `--finish`.

## Test
`checks/known-bugs/W6108-finish-misses-a-superusers-default-revoke.py`, which is expected to fail.
