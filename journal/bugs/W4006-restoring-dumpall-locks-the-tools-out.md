# W4006: restoring `pg_dumpall` locks the tools out

Found by a model testing dumps and the runbook.

## How it showed
Loading `pg_dumpall` into a new cluster stops before any table, and locks `ledgerline psql` and `verify` out.
PostgreSQL would change the password too, but here every new cluster has another one, and no document warns of it.

## Cause
The dump's `ALTER ROLE ledgerline … PASSWORD` (`sql/src/ddl/rights/role.rs`) sets the old cluster's verifier, while the tools read the new secrets folder.

## Fix
The first superuser keeps the cluster's password, as it does when a backup is restored. An `ALTER ROLE` that gives it another
verifier together with every attribute, as `pg_dumpall` writes it, gets `0A000`, and the restore goes on. `\password` still
works. A warning in place of the error could have let someone believe that a password had changed.

## Test
`crates/server/tests/server/dumps.rs`: `the_first_superuser_keeps_its_password_when_all_roles_are_restored`.
