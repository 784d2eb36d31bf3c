# W6505: a foreign key deadlocks with the upgrade's rebuild

Found by a model testing the fixes of W2850 and W6111.

## How it showed
Just after an upgrade from 0.2.0, one `DELETE` of a parent row stopped all writes to its child table for 30 s, and then got `40001`. The child has a unique index that needs a rebuild.
A cascading delete or update did the same.

## Cause
`meet` in `sql/src/exec/modify/foreign_key.rs` locks the child before its statement reaches `wait_for_doubted`. The rebuild waits for that lock, and no search for deadlocks sees the other wait.

## Fix
The rebuild keeps out only writers, so a foreign key's check neither waits for it nor holds it up. A transaction whose own lock is in its way gets `40001` at once.

## Test
`until_the_rebuild_queries_keep_off_the_index_and_writes_wait`, in `crates/server/tests/server/earlier_indexes.rs`.
