# N130: Writes to the source after `import --finish` are lost unseen

Found by a model reading the project's records.

## How it showed
Writes to the source after `import --finish` are lost unseen. Superusers' clients, background jobs and the source's own subscriptions can still write there, and rows are compared only before the pause. DDL run on one side is not compared. Promise 101 of `checks/PROMISES.md` says that it loses no commit of the source, and has no scenario. (`docs/replication.md`, `journal/subscriptions.md`)

## Cause
Neither `default_transaction_read_only` nor `CONNECTION LIMIT` binds a subscription's worker, a worker that is already running, or a superuser. The pause ended only clients' sessions, and compared only tables.

## Fix
`--finish` refuses a source with an enabled subscription or with a superuser whose stored setting overrides the closing, before the pause and again in it. The pause ends background workers too. Both times it also compares roles, rights, partitions' bounds and the presence of every object (`import/definitions.sql`), and looks for definitions whose text has changed on the source alone (`import/texts.rs`). That lengthens the pause by a read of both catalogs: with 601 tables and a materialized view of 250,000 rows it took 2.3 s, once, on a loaded machine.

A superuser's client could still ask for `READ WRITE`, as some drivers do unasked. So the pause gives every table a statement trigger that refuses writes (`import/guard.rs`), and then applies the last commits once more.
It refuses only while the database has both the limit and the setting, so opening the source as 0.2.0 printed it still works. The printed statement drops the triggers, and a later import passes over any that are left.
`ALLOW_CONNECTIONS false` would have shut out the way back and the operator.

**Costs.** The pause makes a trigger for each table, in a transaction each, and ends the source's autovacuum workers. The closed source has the schema `ledgerline_closed`.

With `--way-back`, a superuser's session that had run `SET default_transaction_read_only = off` could still write, since the operator returned in such a session. [`import --return`](../failing-back.md) needs no such exception, so it is deleted.
Nothing in PostgreSQL binds a superuser's DDL, or one who sets `session_replication_role`.

## Test
`finish_refuses_a_source_that_would_go_on_writing` and `finish_refuses_whatever_was_changed_on_the_source_alone`, in `crates/ledgerline/tests/cluster/replication/import_finish.rs`,
and `a_superuser_who_asks_for_read_write_commits_nothing_that_the_move_lacks` in `import_edges.rs`.
