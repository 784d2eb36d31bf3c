# W3904: a `NOINHERIT` owner inherits `pg_database_owner`

Found by a model testing drivers and rights.

## How it showed
A database's NOINHERIT owner, and its members, have the rights of pg_database_owner without SET ROLE.
A member read a table that is granted only to `pg_database_owner`. PostgreSQL 15 gives `42501`. It is minor, since `NOINHERIT` does not forbid `SET ROLE`.
0.2.0 has it too.

## Cause
`roles_reached` in `catalog/src/privilege.rs` adds `DATABASE_OWNER` before it tests `role.inherit`.

## Fix
None yet.

## Test
`checks/known-bugs/W3904-a-noinherit-owner-inherits-pg-database-owner.py`, which is expected to fail.
