# U1 and U2: DDL went by a snapshot that other DDL had overtaken

## How it showed
U1: above `READ COMMITTED`, `REVOKE … ON ALL TABLES` missed a table that was newer than the snapshot, `DROP TABLE`
dropped a table that a newer one hid in the search path, and `IF EXISTS` and `IF NOT EXISTS` skipped their work with
only a notice.

U2: a table that such a transaction made got default privileges that had since been revoked.

## Cause
A transaction has the objects of its snapshot. Claims fail its DDL if another has changed what it saves or erases, but
nothing covered what a statement left alone. Default privileges are kept in the database's entry, of which only the
owner and the grants were taken from the newest catalog.

## Fix
The look-up that decides what a statement acts on is made in the snapshot's catalog and again in the newest, with the
transaction's own changes (`ddl/old_snapshot.rs`). If the answers differ, the statement fails with `40001`. Acting on
the newest catalog, as PostgreSQL does, would give the transaction tables whose trees its snapshot cannot read. The
database's entry names no tree, so all of it is taken from the newest catalog.

## Cost
Such statements fail with `40001` where PostgreSQL succeeds. A retry gives its answer.

## Test
The schedules in `ddl_in_old_snapshots.txt`.
