# T11: three corners where a statement met rows that were newer than its snapshot

## How it showed

An update by primary key changed a row that was inserted while another part of the statement waited. Above
READ COMMITTED, `CREATE INDEX` failed with XX001 on an enum label that had been added since the snapshot, and
a change of type to `text` stored a renamed label's old name. In `SELECT load(), count_rows()`, the stable
function counted most of the rows that the first had just loaded.

## Cause

An update by key skips the read of its snapshot, which is as if it had begun a moment later. That holds only
if nothing else in it reads the snapshot. DDL reads the newest rows, and decoded them with the snapshot's
enums. A query that runs in place was not counted among the open statements, so a load beneath it could spill,
and spilled rows are visible to every snapshot of the transaction.

## Fix

An update or delete by key first looks for the row in its snapshot, unless it is alone in its statement. DDL
that reads a table fails with 40001 if the labels of its enums have changed since the snapshot. A statement
that has a snapshot and may call routines counts as open.

## Cost

One more read for an update by key that has a subquery, a user's function or a statement trigger. A load in a
function that such a query calls is buffered, and so is bounded by the limit on a transaction's writes.

## Test

`crates/server/tests/schedules/newer_rows.txt`, which PostgreSQL plays too.
