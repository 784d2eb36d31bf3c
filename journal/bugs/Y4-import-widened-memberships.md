# Y4: `import` made a limited membership a full one

A model testing roles and rights found it in 0.2.0.

## How it showed
A member `WITH INHERIT FALSE, SET FALSE` of a superuser role became that superuser.

## Cause
Only the admin option was read. Ledgerline's memberships are PostgreSQL 15's, and have no others.

## Fix
A membership that cannot be expressed is refused. So is its kin, `CREATEROLE` from PostgreSQL 16 on, which here could grant itself any ordinary role.

## Test
`a_membership_that_would_be_wider_here_is_refused`, in `crates/ledgerline/tests/cluster/replication/import_rights.rs`. The suite has only PostgreSQL 15, so the test gives its catalog the later columns.
