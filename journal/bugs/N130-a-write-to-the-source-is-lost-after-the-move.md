# N130: Writes to the source after `import --finish` are lost unseen

Found by a model reading the project's records.

## How it showed
Writes to the source after `import --finish` are lost unseen. Superusers' clients, background jobs and the source's own subscriptions can still write there, and rows are compared only before the pause. DDL run on one side is not compared. Promise 101 of `checks/PROMISES.md` says that it loses no commit of the source, and has no scenario. (`docs/replication.md`, `journal/subscriptions.md`)

## Cause
Neither `default_transaction_read_only` nor `CONNECTION LIMIT` binds a subscription's worker, a worker that is already running, or a superuser. The pause ended only clients' sessions, and compared only tables.

## Fix
`--finish` refuses a source with an enabled subscription or with a superuser whose stored setting overrides the closing, before the pause and again in it. The pause ends background workers too. Both times it also compares roles, rights, partitions' bounds and the presence of every object (`import/definitions.sql`), and looks for definitions whose text has changed on the source alone (`import/texts.rs`). That lengthens the pause by a read of both catalogs: with 601 tables and a materialized view of 250,000 rows it took 2.3 s, once, on a loaded machine.

One part remains. A superuser's client that asks for `READ WRITE` can still write: `ALLOW_CONNECTIONS false` would shut out the way back and the operator, and a refusing trigger on every table would break opening the source as 0.2.0 printed it.

## Test
`finish_refuses_a_source_that_would_go_on_writing` and `finish_refuses_whatever_was_changed_on_the_source_alone`, in `crates/ledgerline/tests/cluster/replication/import_finish.rs`.

`checks/known-bugs/N130-a-write-to-the-source-is-lost-after-the-move.py` shows what remains, and is expected to fail.
