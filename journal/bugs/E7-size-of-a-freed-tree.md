# E7: a running query failed with 40001 because somebody loaded rows

## How it showed

A cursor over a join failed in mid-result after a large `COPY` had moved one of its tables. `pg_stat_user_tables` failed
likewise under REPEATABLE READ once a table had been dropped.

## Cause

A join asks for a tree's size to choose how to go on. `Transaction::tree_size` reads the newest pages, where the
snapshot's tree had been freed, and passed that error on.

## Fix

The size is only a guess, so a tree that is gone now counts as empty. The join then scans the tree in its snapshot.

## Test

`asking_for_the_size_of_a_tree_that_was_freed_since_the_snapshot_is_no_error`, in `crates/engine/tests/engine/trees.rs`.
