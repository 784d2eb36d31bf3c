# W414: a session's DDL fails under its open cursor, or fails that cursor (partly mended)

## How it showed
With a cursor open on `SELECT a FROM t WHERE false`, its session's `ALTER TABLE t` failed with `55006`. With one open on a stable function that reads `t`,
the session truncated `t`, and the fetch failed with `40001`. PostgreSQL runs both, and its function finds no rows. A bound portal behaves as a cursor does.

## Cause
A cursor keeps every table that its query names, while PostgreSQL keeps only those that its plan scans. A stable function reads in its caller's snapshot,
which is older than the tree that `TRUNCATE` made.

## Fix
If a query names one table, and only projects, sorts or limits a scan whose filter is `false`, the scan is taken out of its plan, and it keeps no table.
That does not reach a join, an aggregate or a subquery. For those the planner would have to prune as PostgreSQL's does, and say which tables are left,
and a table that was wrongly let go could be read in a form that it no longer has. That was not built.

The transaction notes the trees that its `TRUNCATE`s make, and a stable function may read those in an older snapshot. They are empty there, as in PostgreSQL:
later writes are newer than the snapshot, and a load does not spill while another statement is open. The same cannot be allowed for every tree of the
transaction's. A new index would be empty where its table is not, and an index build or a rewrite spills, which shows some rows to any snapshot.
So the function still fails after a rewrite, and is planned without a new index (N154). Closing the cursor first avoids both refusals.

## Cost
None.

## Test
The last five schedules in `crates/server/tests/schedules/tables_in_use.txt`. Three fail without the fixes. The one marked W414 is still open, and has both answers.
