# Y21: Ledgerline's own `pg_dumpall` does not restore the memberships that another role granted

Found by a model testing rights.

## How it showed
**Promise:** docs/sql.md, databases "work as in PostgreSQL, and so does `pg_dumpall`". **Needs:** an operator's step.
**Shows:** a `CREATEROLE` role grants `contractors` to `clerk`. The restore prints "GRANTED BY another role is not supported" between the usual "already exists" errors, and goes on. `clerk` then sees the rows that a restrictive policy on `contractors` had hidden. The same kind of dump restores its memberships into PostgreSQL. 3 of 3. **Control:** the superuser grants it.

## Cause
`grant` in crates/sql/src/ddl/rights/role.rs refuses another grantor even to a superuser, while `add_member` records one.

## Fix
A superuser may name any grantor. Others get `42501`.

## Test
`crates/sql/tests/scripts/accepted_definitions.sql`.
