# W6108: `--finish` misses a superuser's default `REVOKE`

Found by a model testing import, streams and dumps.

## How it showed
During an import the source ran `ALTER DEFAULT PRIVILEGES FOR ROLE deploy REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC`, where `deploy` is a superuser. `--finish` passed. On Ledgerline another role called `deploy`'s next `SECURITY DEFINER` function, which the source refuses with `42501`.

## Cause
`import/definitions.sql` takes default privileges only from the rows of `pg_default_acl`, so the built-in grant to `PUBLIC` is no fact on the side that has no row. The source's row grants only to the superuser, whose facts are left out.

## Fix
That a role withholds its new functions or types from `PUBLIC` is now a fact of its own in `import/definitions.sql`, whether or not the role is a superuser.

## Test
`no_change_of_the_sources_is_missed_during_the_copy_or_after_a_shared_one`, in `crates/ledgerline/tests/cluster/replication/import_drift.rs`.
