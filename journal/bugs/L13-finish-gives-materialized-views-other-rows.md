# L13: after `--finish` a materialized view has other rows than the source's, and nothing says so

Found by a model testing imports and change streams.

## How it showed
**Promise:** docs/replication.md, "`--finish` compares every row … and stops if any differs". **Needs:** plain use.
**Shows:** A view of the month's closing balances has 100 on the source. After the move it has today's 7, and the command has said that both sides have the same rows (2 of 2). **Control:** the source has just refreshed the view.

## Cause
`refresh_views` in `import/finish.rs` runs the queries again, and `compare::run` leaves the views out. That is before the pause, so a later refresh on the source is missed as well. No document mentions it.

## Fix
None yet.

## Test
`checks/known-bugs/L13-finish-gives-materialized-views-other-rows.py`, which is expected to fail.
