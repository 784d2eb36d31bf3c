# W2502: an old snapshot streams an enum's old label

Found by a model testing backups and upgrades.

## How it showed
An update that began after the rename had committed was streamed with the old label, which stopped a PostgreSQL subscriber. Arrays, domains, composites and partitions do the same.

## Cause
The fix of W1201 (`alter` in `sql/src/ddl/types/enums.rs`) waits only for those who hold a table's lock. A later write still takes the labels from its snapshot's catalog.

## Fix
A write gets `40001` if a label among its table's columns has been renamed since its snapshot, and a slot takes that table's changes. The test is in
`confirm_unaltered`, which every kind of write calls. The cost is a retry where PostgreSQL needs none. Tables that are not streamed are written as before.
Giving the old snapshot the new labels was dropped, since the literals of its stored SQL and its plans are in the old ones.

## Test
`an_old_snapshot_does_not_stream_a_label_by_its_old_name`.
