# L13: after `--finish` a materialized view has other rows than the source's, and nothing says so

Found by a model testing imports and change streams.

## How it showed
**Promise:** docs/replication.md, "`--finish` compares every row … and stops if any differs". **Needs:** plain use.
**Shows:** A view of the month's closing balances has 100 on the source. After the move it has today's 7, and the command has said that both sides have the same rows (2 of 2). **Control:** the source has just refreshed the view.

## Cause
`refresh_views` in `import/finish.rs` runs the queries again, and `compare::run` leaves the views out. That is before the pause, so a later refresh on the source is missed as well. No document mentions it.

## Fix
`import/views.rs` copies each view's rows into a temporary table, and refreshes the view from that through `ledgerline.refresh_query`, which only a superuser can set. In the pause it takes a digest of each view on the source, and copies again those that have changed, so the pause grows with the views' size. The writer must have the new setting.

Comparing after a plain refresh would have refused every view whose tables are still written to.

## Test
`views_and_rights_are_those_that_the_source_had_in_the_pause`, in `crates/ledgerline/tests/cluster/replication/import_finish.rs`.
