# W3903: a role holds up its own revocation

Found by a model testing drivers and rights.

## How it showed
Any role can hold up its own revocation: while its ALTER ROLE … SET is open, a superuser's REVOKE of a membership, NOLOGIN and change of password all wait.
All three ran into their lock timeout. PostgreSQL waits for none of them. An open change of the role's own password holds up the `REVOKE` too.
docs/sql-differences.md does say that DDL waits for open DDL on the same object.
0.2.0 has it too.

## Cause
Settings, attributes and memberships are one `Role` object. `alter_settings` in `sql/src/ddl/rights/role.rs` saves it, and so holds the claim that `claims_for` in `catalog/src/conflicts.rs` gives every change to it.

## Fix
Three cures were weighed at first, and none was built. The third was built later, for the sessions of the role that loses, in `sql/src/ddl/rights/revocation.rs`. [The decision](../rows-views-and-revocations.md) says why.
- *Store settings and memberships apart from the role,* as PostgreSQL does. That changes the catalog's format, and an open change of password would still hold up `NOLOGIN`, as it does there.
- *Refuse such a change in a block.* Migrations that set their own role's `search_path` would break.
- *Have the revocation end the holder.* It would also end sessions that do no harm. An operator can do so with `pg_terminate_backend`.

## Test
`crates/server/tests/server/revocations.rs`.
