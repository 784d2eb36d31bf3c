# W3904: a `NOINHERIT` owner inherits `pg_database_owner`

Found by a model testing drivers and rights.

## How it showed
A database's NOINHERIT owner, and its members, have the rights of pg_database_owner without SET ROLE.
A member read a table that is granted only to `pg_database_owner`. PostgreSQL 15 gives `42501`. It is minor, since `NOINHERIT` does not forbid `SET ROLE`.
0.2.0 has it too.

## Cause
`roles_reached` in `catalog/src/privilege.rs` adds `DATABASE_OWNER` before it tests `role.inherit`.

## Fix
A role that does not inherit passes on neither kind of membership.

## Test
`crates/sql/tests/scripts/accepted_definitions.sql`.
