# W4006: restoring `pg_dumpall` locks the tools out

Found by a model testing dumps and the runbook.

## How it showed
Loading `pg_dumpall` into a new cluster stops before any table, and locks `ledgerline psql` and `verify` out.
PostgreSQL would change the password too, but here every new cluster has another one, and no document warns of it.

## Cause
The dump's `ALTER ROLE ledgerline … PASSWORD` (`sql/src/ddl/role.rs`) sets the old cluster's verifier, while the tools read the new secrets folder.

## Fix
None yet. Take that line out of the dump, or give the new cluster the old `password` file.

## Test
`checks/known-bugs/W4006-restoring-dumpall-locks-the-tools-out.py`.
