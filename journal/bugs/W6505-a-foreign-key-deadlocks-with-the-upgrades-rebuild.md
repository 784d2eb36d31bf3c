# W6505: a foreign key deadlocks with the upgrade's rebuild

Found by a model testing the fixes of W2850 and W6111.

## How it showed
Just after an upgrade from 0.2.0, one `DELETE` of a parent row stopped all writes to its child table for 30 s, and then got `40001`. The child has a unique index that needs a rebuild.
A cascading delete or update did the same.

## Cause
`meet` in `sql/src/exec/modify/foreign_key.rs` locks the child before its statement reaches `wait_for_doubted`. The rebuild waits for that lock, and no search for deadlocks sees the other wait.

## Fix
None yet. Retry, or hold back changes to parents' keys until the indexes are rebuilt.

## Test
`checks/known-bugs/W6505-a-foreign-key-deadlocks-with-the-upgrades-rebuild.py`, which is expected to fail.
