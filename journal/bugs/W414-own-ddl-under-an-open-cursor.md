# W414: a session's DDL fails under its open cursor, or fails that cursor (not mended)

## How it showed
With a cursor open on `SELECT a FROM t WHERE false`, its session's `ALTER TABLE t` failed with `55006`. With one open on a stable function that reads `t`,
the session truncated `t`, and the fetch failed with `40001`. PostgreSQL runs both, and its function finds no rows. A bound portal behaves as a cursor does.

## Cause
A cursor keeps every table that its query names, while PostgreSQL keeps only those that its plan scans. A stable function reads in its caller's snapshot,
which is older than the tree that `TRUNCATE` made.

## Fix
None. Both are refusals that change nothing, and each comes from a guard against reading a table in a form that the snapshot never had.
Closing the cursor first avoids them.

## Cost
None.

## Test
The schedules marked W414 in `crates/server/tests/schedules/tables_in_use.txt` have both answers.
