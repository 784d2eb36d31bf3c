# X112: a reader's view that has outgrown the limits stops the table's owner from adding or renaming a column

Found by a model testing limits and large inputs.

## How it showed
**Promise:** `docs/sql.md`: "an answer that PostgreSQL 15's manual allows", or `0A000`. **Needs:** a hostile user who may read the table and create a view.
**Shows:** the reader's outer view names an inner one 40 times. The reader replaces the inner one by 40 reads of the table, which is accepted. A superuser's `ADD COLUMN` and `RENAME COLUMN` then fail with `54001` (2 of 2).
Two concurrent `CREATE OR REPLACE VIEW` can also store a cycle, which one session alone is refused (4 of 4). That has the same effect, and stops renaming the table or a function too. Its error, "a statement can read at most 1000 relations", names no view.
**Control:** with two reads in the inner view, both succeed.

## Cause
replacing a view, in `crates/sql/src/ddl/view/mod.rs`, does not check that the views above it still bind, and `reads_view` sees only its own catalog. `follow_changes` in `ddl/definition/stored_sql.rs` later binds them for another's DDL, and passes the error on.

## Fix
An error of a limit now counts as a fault of the text, and not of the moment. So such a view is broken like any other: it stops no DDL, and `verify` names it.
Refusing the replacement was dropped, since a reader's outer view could then stop the inner view's owner, and two sessions could still store a cycle.

## Test
`crates/sql/tests/schedules/ledgerline_only/oversized_views.txt`.
