# W2502: an old snapshot streams an enum's old label

Found by a model testing backups and upgrades.

## How it showed
An update that began after the rename had committed was streamed with the old label, which stopped a PostgreSQL subscriber. Arrays, domains, composites and partitions do the same.

## Cause
The fix of W1201 (`alter` in `sql/src/ddl/enums.rs`) waits only for those who hold a table's lock. A later write still takes the labels from its snapshot's catalog.

## Fix
None yet.

## Test
`checks/known-bugs/W2502-old-snapshot-streams-an-enums-old-label.py`, which is expected to fail.
