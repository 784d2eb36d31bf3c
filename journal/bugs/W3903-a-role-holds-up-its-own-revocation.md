# W3903: a role holds up its own revocation

Found by a model testing drivers and rights.

## How it showed
Any role can hold up its own revocation: while its ALTER ROLE … SET is open, a superuser's REVOKE of a membership, NOLOGIN and change of password all wait.
All three ran into their lock timeout. PostgreSQL waits for none of them. An open change of the role's own password holds up the `REVOKE` too.
docs/sql-differences.md does say that DDL waits for open DDL on the same object.
0.2.0 has it too.

## Cause
Settings, attributes and memberships are one `Role` object. `alter_settings` in `sql/src/ddl/role.rs` saves it, and so holds the claim that `claims_for` in `catalog/src/conflicts.rs` gives every change to it.

## Fix
None yet.

## Test
`checks/known-bugs/W3903-a-role-holds-up-its-own-revocation.py`, which is expected to fail.
