# DDL in an old snapshot

**Decision.** Above READ COMMITTED, the look-up that decides what a DDL statement acts on is made twice: in the
snapshot's catalog, and in the newest one with the transaction's own changes. If the answers differ, the statement
fails with `40001`. The code is `crates/sql/src/ddl/old_snapshot.rs`.

## The problem

A transaction has the objects of its snapshot, and [claims](concurrent-ddl.md) fail its DDL if another has since
changed what it saves or erases. Nothing covered what a statement left alone. The
[generated schedules](generated-schedules.md) showed `DROP TRIGGER IF EXISTS` skipping a newer trigger, with only a
notice. Written schedules then showed the same for the other kinds of object, and three worse cases.
`REVOKE … ON ALL TABLES` missed a newer table, `DROP TABLE` dropped a table that a newer one hid in the search path,
and a new table got default privileges that had been revoked.

## The options

Only the last was built, so there are no figures to compare.

- **Act on the newest catalog, as PostgreSQL does.** The transaction's catalog would then hold tables whose trees its
  snapshot cannot read.
- **Fail any skip once the catalog has changed.** That is simple, but a `CREATE TEMP TABLE IF NOT EXISTS` would fail
  because of anyone's unrelated DDL. It also misses the statements that list objects.
- **Ask both catalogs.** This fails only the statements whose meaning has changed, and a retry gives PostgreSQL's
  answer. It costs nothing more unless DDL has committed since the snapshot.

Default privileges need no failure. They name no tree, so they are taken from the newest catalog, like other grants.

## What remains

An object that a statement only refers to, such as a new column's type, is still found in the snapshot, as it is for
a query. If it is newer, the statement fails because it does not exist.
